package reprise.plan.build;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import reprise.plan.format.PathSample.Link;

class PathLinksTest {
  /** Each of the sessions is a chain, and they take turns. */
  @Test
  void aWideGraphsLinksAreThinnedAndTheSampleStillReachesItsEnd() {
    int sessions = 2000;
    long requests = 16_000_000;
    var links = new PathLinks();
    var last = new int[sessions];
    int thinnings = 0;
    for (long id = 1; id <= requests; id++) {
      if (links.isDueToThin(id)) {
        int[] numbers = links.thin(id);
        Arrays.setAll(last, session -> numbers[last[session]]);
        thinnings++;
      }
      int session = (int) (id % sessions);
      long depth = Math.ceilDiv(id, sessions);
      if (links.wants(depth, id)) {
        last[session] = links.add(last[session], depth, id, 0);
      }
    }
    List<Long> sample =
        links.chain(last[7], requests / sessions, requests).stream().map(Link::request).toList();
    assertThat(thinnings).isPositive();
    assertThat(sample).isSorted().hasSizeBetween(400, 650).allMatch(id -> id % sessions == 7);
    assertThat(sample.stream().map(id -> id * 8 / requests).distinct()).hasSize(8);
  }
}
