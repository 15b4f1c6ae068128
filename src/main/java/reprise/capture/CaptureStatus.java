package reprise.capture;

import org.jspecify.annotations.Nullable;

/**
 * A capture, with what its source knows of it while it records.
 *
 * @param rowChangesLost why it no longer records row changes, or null
 */
public record CaptureStatus(Manifest capture, @Nullable String rowChangesLost) {
  public CaptureStatus(Manifest capture) {
    this(capture, null);
  }
}
