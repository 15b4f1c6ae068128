package reprise.postgres.state.describe;

import org.jspecify.annotations.Nullable;
import reprise.model.Codec;
import reprise.postgres.connection.OffLoop;
import reprise.vault.Vault;

/**
 * What a replay reads of the record that a stop keeps of its last snapshot.
 *
 * @param made null before format 11, and in a capture that ends before that snapshot
 */
public record End(CaptureBoundary moment, @Nullable MadeDefinitions made) {
  public static final String KEY = "postgres/end";

  public static End read(OffLoop loop, Vault vault, String folder) {
    return Codec.json(End.class).decode(loop.require(vault, folder, KEY));
  }
}
