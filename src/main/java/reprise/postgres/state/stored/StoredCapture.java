package reprise.postgres.state.stored;

import java.util.HashSet;
import java.util.Objects;
import reprise.capture.Manifest;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.state.describe.CaptureBoundary;
import reprise.vault.Vault;

/**
 * A capture that has stopped. Each of its records is read once, on first use. Code that takes this,
 * and not its {@link CaptureStart} or a {@link Segment}, must wait for the stop. Use it off the
 * loop.
 */
public final class StoredCapture {
  public final Manifest manifest;
  public final CaptureStart start;
  public final CaptureEnd end;

  /** All of its segments as one. */
  public final Segment whole;

  public StoredCapture(OffLoop loop, Vault vault, Manifest manifest) {
    this.manifest = manifest;
    start = new CaptureStart(loop, vault, manifest);
    whole = new Segment(start);
    end = new CaptureEnd(start, Objects.requireNonNull(manifest.closing(), "it still records"));
  }

  /** Those of the whole, as its last segment would have them. */
  public SegmentFacts facts() {
    CaptureBoundary last = end.findMoment().orElseGet(start::moment);
    var before = new HashSet<>(start.moment().catalog().routines());
    return new SegmentFacts(
        last.snapshot(),
        whole.needs(),
        whole.rowUse().orElse(null),
        last.catalog().routines().stream().filter(it -> !before.contains(it)).toList());
  }
}
