package reprise.report;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reprise.plan.read.PathDescription.Hop;
import reprise.report.SliceTimes.Times;
import reprise.run.Timings;

class TimeSpentTest {
  private static final String FETCH = "SELECT id FROM jobs LIMIT 1 FOR UPDATE SKIP LOCKED";
  private static final String READ = "SELECT v FROM t WHERE id = 1";

  /** 10 s with 10,000 fetches of 2 ms and 30,000 reads of 0.2 ms, nine tenths of them in 5 s. */
  private static final Timings QUEUE =
      new Timings(
          List.of(shape(FETCH, 2000, 10_000), shape(READ, 200, 30_000)),
          LongStream.range(0, 10)
              .mapToObj(second -> new Timings.Second(second, second < 5 ? 7200 : 800, 0, 0))
              .toList(),
          26_000_000,
          610_000_000,
          0,
          Timings.histogram(),
          Timings.histogram());

  private static Timings.Shape shape(String statement, long micros, long count) {
    Histogram latencies = Timings.histogram();
    latencies.recordValueWithCount(micros / 2, count / 2);
    latencies.recordValueWithCount(micros * 3 / 2, count / 2);
    return new Timings.Shape(statement, latencies, latencies);
  }

  private static TimeSpent spent(String onPath, List<Times> slices) {
    return TimeSpent.of(QUEUE, 10, 40_000, 4000, List.of(new Hop(1, onPath, null)), slices);
  }

  @Test
  void aChainOfSlowStatementsIsTheLimitThoughItIsShortAtTheMeanLatency() {
    TimeSpent time = spent(FETCH.replace("1", "5"), List.of());

    assertThat(time.inDatabase()).isEqualTo(2.6);
    assertThat(time.onGraph()).isEqualTo(61);
    assertThat(time.chainSeconds()).isCloseTo(8, within(0.1));
    assertThat(time.bestChainSeconds()).isCloseTo(4, within(0.1));
    assertThat(time.workSeconds()).isCloseTo(13, within(0.2));
    assertThat(time.requests()).isEqualTo(new Marks(3, 5, 10));
    assertThat(Speed.limit(QUEUE, time)).isEqualTo(Speed.Limit.GRAPH);
  }

  @Test
  void aChainOfFastStatementsIsNot() {
    assertThat(Speed.limit(QUEUE, spent(READ, List.of()))).isEqualTo(Speed.Limit.DATABASE);
  }

  @ParameterizedTest
  @CsvSource({"400, 400, REPLAYER", "20, 3820, GRAPH"})
  void burstsOfReadyRequestsDoNotMakeTheReplayerTheLimit(long most, long rest, Speed.Limit limit) {
    Histogram ready = Timings.histogram();
    ready.recordValueWithCount(most, 36_000);
    ready.recordValueWithCount(rest, 4000);
    var timings =
        new Timings(
            QUEUE.shapes(),
            QUEUE.timeline(),
            QUEUE.databaseMicros(),
            QUEUE.graphMicros(),
            0,
            ready,
            Timings.histogram());

    assertThat(Speed.limit(timings, spent(FETCH, List.of()))).isEqualTo(limit);
  }

  @Test
  void aStepThatWasNotTimedCountsAtTheMeanLatency() {
    assertThat(spent("", List.of()).chainSeconds()).isCloseTo(2.6, within(0.01));
  }

  @Test
  void serversShareThePathAndLoadingIsNoPartOfTheReplay() {
    TimeSpent time =
        spent(FETCH, List.of(new Times(1, 1, 20_000, 5, 10), new Times(20_001, 2, 20_000, 5, 10)));

    assertThat(time.replayingSeconds()).isEqualTo(5);
    assertThat(time.inDatabase()).isEqualTo(2.6);
    assertThat(time.chainSeconds()).isCloseTo(4, within(0.1));
    assertThat(Speed.limit(QUEUE, time)).isEqualTo(Speed.Limit.GRAPH);
  }

  @ParameterizedTest
  @CsvSource({
    "10, 100, 40, 60, 'began 30.0 s after the median slice, since its rows were loaded later'",
    "1, 100, 40, 60, 'began 30.0 s after the median slice, since its server ran another first'",
    "10, 250, 10, 60, 'replayed for 30.0 s longer than the median slice, with 250% of'"
  })
  void itSaysWhyTheLastSliceWasLast(
      int server, long requests, double loaded, double ended, String why) {
    List<Times> slices =
        IntStream.rangeClosed(1, 10)
            .mapToObj(
                n ->
                    n < 10
                        ? new Times(n, n, 100, 10, 30)
                        : new Times(n, server, requests, loaded, ended))
            .toList();
    SliceTimes times = requireNonNull(spent(READ, slices).slices());

    assertThat(times.ended()).isEqualTo(new Marks(30, 30, 60));
    assertThat(times.whyLast()).startsWith("The last was slice 10,").contains(why);
  }
}
