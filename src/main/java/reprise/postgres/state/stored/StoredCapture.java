package reprise.postgres.state.stored;

import java.util.HashSet;
import java.util.Objects;
import reprise.capture.Manifest;
import reprise.postgres.changes.logical.RowLog;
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

  /**
   * What has been published of one that records, for slices that end before the last seam and any
   * schema change.
   *
   * @param soFar as {@link Manifest#upTo} gives it
   */
  public StoredCapture(CaptureStart start, Manifest soFar, SegmentFacts facts, RowLog rows) {
    manifest = soFar;
    this.start = start;
    whole = new Segment(start, facts, rows);
    CaptureBoundary first = start.moment();
    var seam =
        new CaptureBoundary(
            facts.snapshot(), first.catalog(), first.versions(), first.fingerprint());
    end = new CaptureEnd(start, Objects.requireNonNull(soFar.closing()), seam);
  }

  /** Whether it is only what has been published so far. */
  public boolean isPrefix() {
    return manifest.state() == Manifest.State.RECORDING;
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
