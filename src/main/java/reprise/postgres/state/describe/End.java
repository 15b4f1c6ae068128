package reprise.postgres.state.describe;

import org.jspecify.annotations.Nullable;

/**
 * What a replay reads of the record that a stop keeps of its last snapshot.
 *
 * @param made null before format 11, and in a capture that ends before that snapshot
 */
public record End(CaptureBoundary moment, @Nullable MadeDefinitions made) {
  public static final String KEY = "postgres/end";
}
