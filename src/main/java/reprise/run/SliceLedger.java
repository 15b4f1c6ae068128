package reprise.run;

import java.util.List;
import java.util.Objects;
import reprise.model.Codec;

/**
 * How far a sliced run is. Each try at a slice is a run of its own, and only those listed count.
 *
 * @param finished one for each finished slice, in the capture's order
 * @param elapsedMillis the run's time so far
 * @param repeated the tries that were lost, or overtaken by another
 * @param longestStallMs the longest that the run, or a slice between two tries, has stood still
 */
public record SliceLedger(
    List<Finished> finished, long elapsedMillis, int repeated, Long longestStallMs) {
  public static final SliceLedger EMPTY = new SliceLedger(List.of(), 0, 0, 0L);

  /** Version 2 has no stall. */
  public SliceLedger {
    longestStallMs = Objects.requireNonNullElse(longestStallMs, 0L);
  }

  static final Codec<SliceLedger> CODEC = Codec.json(SliceLedger.class);

  /**
   * @param from the slice's first request
   * @param run the name of the try
   * @param startedMillis when it began to restore, in the run's time
   */
  public record Finished(
      long from, String run, int testDatabase, long startedMillis, long endedMillis) {}
}
