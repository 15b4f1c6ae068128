package reprise.replay.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reprise.run.Timings;

class LatencyCountsTest {
  @Test
  void countsGiveTheSameHistogramsAsTheLatenciesOneByOne() {
    var random = new SplittableRandom(1);
    List<Timings.Shape> oneByOne = shapes();
    var counts = new LatencyCounts();
    for (int i = 0; i < 50_000; i++) {
      int shape = random.nextInt(1 + random.nextInt(oneByOne.size()));
      long production = random.nextLong(1L << random.nextInt(36));
      long replay = random.nextLong(1L << random.nextInt(12));
      oneByOne.get(shape).production().recordValue(production);
      oneByOne.get(shape).replay().recordValue(replay);
      counts.add(shape, production, replay);
    }

    List<Timings.Shape> counted = shapes();
    LatencyCounts.addTo(shape -> counted.get((int) shape), Timings.histogram(), counts.encode());

    assertThat(counted).isEqualTo(oneByOne);
  }

  private static List<Timings.Shape> shapes() {
    return IntStream.range(0, 300)
        .mapToObj(i -> new Timings.Shape("" + i, Timings.histogram(), Timings.histogram()))
        .toList();
  }
}
