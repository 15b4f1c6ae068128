package reprise.postgres.state.describe;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.capture.Captures;
import reprise.model.Codec;
import reprise.model.Failure;
import reprise.postgres.connection.OffLoop;
import reprise.vault.Vault;

/**
 * How a capture began. It is the first part of the base, and says what the others hold.
 *
 * @param roster the incarnation of each gateway that began to record
 * @param parts null before format 4, where all the other parts are one dump
 * @param recovery null unless the logged tables' rows were not copied
 * @param minorVersion the server's, or null before format 10
 */
public record Beginning(
    int version,
    CaptureBoundary moment,
    DatabaseProperties shell,
    List<String> roster,
    @Nullable BaseParts parts,
    @Nullable RecoveryPoint recovery,
    @Nullable Integer minorVersion) {
  public static final String BACKEND = "postgres";
  public static final int VERSION = 14;
  public static final Codec<Beginning> CODEC = Codec.json(Beginning.class);

  /** If not, the base has only the rows of unlogged tables, and a clone must give the others. */
  public boolean hasRows() {
    return recovery == null;
  }

  public CaptureFormat format() {
    return new CaptureFormat(version);
  }

  public static Beginning read(OffLoop loop, Vault vault, String folder) {
    Beginning beginning = CODEC.decode(loop.require(vault, folder, Captures.baseKey(0)));
    if (beginning.version > VERSION) {
      throw Failure.refused(
          "the capture is in format " + beginning.version + ", from a later release");
    }
    return beginning;
  }
}
