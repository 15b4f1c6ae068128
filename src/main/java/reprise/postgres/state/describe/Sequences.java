package reprise.postgres.state.describe;

import java.util.List;
import java.util.stream.Gatherers;
import reprise.model.Codec;
import reprise.model.Json;
import reprise.postgres.connection.Database;

/**
 * Where production's sequences stood just after a capture. They ignore snapshots, so these values
 * are no earlier than any captured one, and may be later.
 *
 * @param positions each a name and the last value drawn
 */
public record Sequences(List<List<String>> positions) {
  public static final String KEY = "postgres/sequences";
  public static final Codec<Sequences> CODEC = Codec.json(Sequences.class);

  /** How many one statement takes, which holds a lock on each. */
  public static final int AT_ONCE = 200;

  public static Sequences of(Database database) {
    return new Sequences(
        database.rows(
            """
            SELECT seqrelid::regclass, value FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid,
              LATERAL (SELECT CASE
                WHEN relpersistence <> 't' AND has_sequence_privilege(c.oid, 'SELECT, USAGE')
                THEN pg_sequence_last_value(seqrelid) END) AS drawn (value)
            WHERE value IS NOT NULL
            """));
  }

  /** Moves a replayed database's sequences there, so that they give no value twice. */
  public void applyTo(Database database) {
    positions.stream()
        .gather(Gatherers.windowFixed(AT_ONCE))
        .forEach(
            some ->
                database.rows(
                    "SELECT setval(seqrelid, greatest(seqmin, least(seqmax, (it->>1)::bigint)))"
                        + " FROM jsonb_array_elements(?::jsonb) AS it"
                        + " JOIN pg_sequence ON seqrelid = to_regclass(it->>0)",
                    Json.MAPPER.writeValueAsString(some)));
  }
}
