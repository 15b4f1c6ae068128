package reprise.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestSampleTest {
  @Test
  void runsKeepTheSameRequestsWhateverTheirOrderAndTheirAgents() {
    var one = new RequestSample();
    var other = new RequestSample();
    int requests = 3_000_000;
    int sent = 0;
    for (int i = 1; i <= requests; i++) {
      one.add(requests + 1 - i, 5);
      if (RequestSample.mayKeep(i, i)) {
        other.add(i, 5);
        sent++;
      }
    }
    assertThat(other.requests())
        .isEqualTo(one.requests())
        .hasSizeBetween(RequestSample.MOST / 2, RequestSample.MOST);
    assertThat(sent).isLessThan(requests / 50);
  }

  @Test
  void aLargeRunThinsOutItsFrequentStatementsAndKeepsTheRareOnes() {
    var shapes = new ArrayList<Timings.Shape>();
    for (int i = 0; i < 300; i++) {
      shapes.add(Timings.Shape.empty("s" + i));
      for (int n = 0; n < (i == 0 ? 20 : 4000); n++) {
        shapes.getLast().sample().add(1 + 300L * n + i, n);
      }
    }
    RequestSample.fit(shapes);
    assertThat(shapes.stream().mapToInt(it -> it.sample().requests().length).sum())
        .isBetween(RequestSample.MOST_OF_A_RUN / 4, RequestSample.MOST_OF_A_RUN);
    assertThat(shapes.getFirst().sample().requests()).hasSize(20);

    var second = new Timings.Second(1, 2, 3, 4, new Timings.InProduction(5, 6, 7, 8));
    var timings =
        new Timings(shapes, List.of(second), 1, 2, 3, Timings.histogram(), Timings.histogram());
    assertThat(TimingsCodec.CODEC.decode(TimingsCodec.CODEC.encode(timings))).isEqualTo(timings);
  }
}
