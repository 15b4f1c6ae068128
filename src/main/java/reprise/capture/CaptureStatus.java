package reprise.capture;

import org.jspecify.annotations.Nullable;

/**
 * A capture, with what its source knows of it while it records.
 *
 * @param rowChangesLost why it no longer records row changes, or null
 * @param lag null unless it is ordered while it records
 */
public record CaptureStatus(Manifest capture, @Nullable String rowChangesLost, @Nullable Lag lag) {
  /**
   * How far the work on a recording is behind it.
   *
   * @param segments how many are sealed
   * @param generation how often their order has been withdrawn
   * @param delay what keeps sealing or ordering back, or null
   * @param heldBy the session whose open transaction does so, or the replica whose lag does, or
   *     null
   * @param withdrawn why the stop will order it all anew, or null
   */
  public record Lag(
      int segments,
      int generation,
      long sealingSeconds,
      long orderingSeconds,
      @Nullable String delay,
      @Nullable String heldBy,
      @Nullable String withdrawn) {}

  public CaptureStatus(Manifest capture) {
    this(capture, null, null);
  }
}
