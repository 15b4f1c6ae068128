package reprise.report;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import reprise.run.RunResult;
import reprise.run.SliceLedger;

/**
 * When a sliced run's slices ran, in seconds of the run.
 *
 * @param loaded when they held their first rows, and began to replay
 * @param whyLast why the last one was last, in words
 */
public record SliceTimes(List<Times> slices, Marks loaded, Marks ended, String whyLast) {
  /** The try that counts at one slice. */
  public record Times(long from, int testDatabase, long requests, double loaded, double ended) {
    static Times of(SliceLedger.Finished slice, RunResult result) {
      double ended = (double) slice.endedMillis() / 1000;
      return new Times(
          slice.from(),
          slice.testDatabase(),
          result.counts().requests(),
          Math.max(0, Math.round(1000 * (ended - result.seconds())) / 1000.0),
          ended);
    }

    double replaying() {
      return ended - loaded;
    }
  }

  /** There must be at least one. */
  static SliceTimes of(List<Times> slices) {
    return new SliceTimes(
        slices, marks(slices, Times::loaded), marks(slices, Times::ended), whyLast(slices));
  }

  private static Marks marks(List<Times> slices, ToDoubleFunction<Times> figure) {
    return Marks.of(slices, figure, _ -> 1);
  }

  private static String whyLast(List<Times> slices) {
    Times last = slices.stream().max(Comparator.comparingDouble(Times::ended)).orElseThrow();
    double later = last.loaded - marks(slices, Times::loaded).half();
    double longer = last.replaying() - marks(slices, Times::replaying).half();
    String which =
        "The last was slice %d, on test database %d. "
            .formatted(slices.indexOf(last) + 1, last.testDatabase);
    if (later <= 0 && longer <= 0) {
      return which + "It took no longer than the median slice.";
    }
    if (later > longer) {
      boolean queued =
          slices.stream()
              .anyMatch(it -> it.testDatabase == last.testDatabase && it.ended < last.loaded);
      return which
          + "It began %s after the median slice, since %s."
              .formatted(
                  Words.duration(later * 1e6),
                  queued ? "its server ran another first" : "its rows were loaded later");
    }
    return which
        + String.format(
            Locale.ROOT,
            "It replayed for %s longer than the median slice, with %.0f%% of that one's requests.",
            Words.duration(longer * 1e6),
            100.0 * last.requests / Math.max(1, marks(slices, it -> (double) it.requests).half()));
  }
}
