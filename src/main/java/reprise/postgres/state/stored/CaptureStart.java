package reprise.postgres.state.stored;

import java.io.Serializable;
import java.util.function.IntFunction;
import reprise.capture.CaptureSource.Opening;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.state.base.Archive;
import reprise.postgres.state.describe.Beginning;
import reprise.postgres.state.describe.CaptureBoundary;
import reprise.postgres.state.describe.CaptureFormat;
import reprise.vault.Vault;

/**
 * What a capture has from {@code capture start} on. Code that takes only this works while the
 * capture records. Use it off the loop.
 */
public final class CaptureStart {
  public final OffLoop loop;
  public final Vault vault;
  public final String folder;
  public final Opening opening;
  private final Lazy<Beginning> beginning;

  public CaptureStart(OffLoop loop, Vault vault, Manifest capture) {
    this(loop, vault, capture.folder(), capture.opening());
  }

  public CaptureStart(OffLoop loop, Vault vault, String folder, Opening opening) {
    this.loop = loop;
    this.vault = vault;
    this.folder = folder;
    this.opening = opening;
    beginning = new Lazy<>(() -> Beginning.read(loop, vault, folder));
  }

  public String name() {
    return Captures.nameOf(folder);
  }

  public Beginning beginning() {
    return beginning.get();
  }

  public CaptureBoundary moment() {
    return beginning().moment();
  }

  public CaptureFormat format() {
    return beginning().format();
  }

  /** The parts of the base, after the {@link Beginning}. */
  public Archive base() {
    return new Archive(
        opening.baseParts() - 1,
        (IntFunction<byte[]> & Serializable)
            part -> loop.require(vault, folder, Captures.baseKey(part + 1)));
  }

  /**
   * The catalog by whose columns a test database's rows are digested. A format that lacks
   * production's last catalog is compared by whole rows, and so by the test database's own.
   */
  public Catalog digestedCatalog(Catalog test) {
    return format().hasEnd() ? moment().catalog() : test;
  }
}
