package reprise.postgres.base;

import java.util.List;
import java.util.Objects;
import reprise.model.Codec;
import reprise.postgres.server.OffLoop;
import reprise.vault.Vault;

/**
 * What a capture's sessions ask of a test server.
 *
 * @param connections the most that were open at once
 * @param users those who logged in, other than the user of production's URL
 * @param asItself whether that user's own sessions depend on who they are
 * @param racedTables those that may differ if a write that raced comes out differently
 * @param racesFollowPlans whether a query's plan may decide such a write, so that no run speaks for
 *     another
 * @param hasRaces whether any statement raced, even one that locks no table
 */
public record Needs(
    int connections,
    List<String> users,
    Boolean asItself,
    List<String> racedTables,
    Boolean racesFollowPlans,
    Usage usage,
    Boolean hasRaces) {
  public static final String KEY = "postgres/needs";
  public static final Codec<Needs> CODEC = Codec.json(Needs.class);

  /** Captures from earlier releases lack the last five. */
  public Needs {
    asItself = Objects.requireNonNullElse(asItself, false);
    racedTables = Objects.requireNonNullElse(racedTables, List.of());
    racesFollowPlans = Objects.requireNonNullElse(racesFollowPlans, false);
    usage = Objects.requireNonNullElse(usage, Usage.UNKNOWN);
    hasRaces = Objects.requireNonNullElse(hasRaces, !racedTables.isEmpty());
  }

  public static Needs read(OffLoop loop, Vault vault, String folder) {
    return CODEC.decode(loop.require(vault, folder, KEY));
  }
}
