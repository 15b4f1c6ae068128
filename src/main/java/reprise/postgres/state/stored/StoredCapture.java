package reprise.postgres.state.stored;

import java.util.List;
import java.util.Objects;
import reprise.capture.Manifest;
import reprise.postgres.connection.OffLoop;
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

  /** In their order. A stop orders all that was recorded as one. */
  public List<Segment> segments() {
    return List.of(whole);
  }
}
