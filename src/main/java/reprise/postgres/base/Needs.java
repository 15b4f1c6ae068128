package reprise.postgres.base;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import reprise.model.Codec;
import reprise.model.Touch;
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
 * @param chanceChannels those whose payloads may differ by chance, each with the texts of the
 *     statements in doubt that notify on it. An empty name may be any.
 * @param changesSchema whether a request may alter a definition that is not temporary
 */
public record Needs(
    int connections,
    List<String> users,
    Boolean asItself,
    List<String> racedTables,
    Boolean racesFollowPlans,
    Usage usage,
    Boolean hasRaces,
    Map<String, Set<String>> chanceChannels,
    ChanceSummary chance,
    Boolean changesSchema) {
  public static final String KEY = "postgres/needs";
  public static final Codec<Needs> CODEC = Codec.json(Needs.class);

  /**
   * @param tables those in which a source of chance may have left other rows
   * @param sparesRequests whether some request is in doubt for another reason
   */
  public record ChanceSummary(List<String> tables, boolean sparesRequests) {
    static final ChanceSummary UNKNOWN = new ChanceSummary(List.of(Touch.EVERY_TABLE), false);
  }

  /** Captures from earlier releases lack some of these. */
  public Needs {
    asItself = Objects.requireNonNullElse(asItself, false);
    racedTables = Objects.requireNonNullElse(racedTables, List.of());
    racesFollowPlans = Objects.requireNonNullElse(racesFollowPlans, false);
    usage = Objects.requireNonNullElse(usage, Usage.UNKNOWN);
    hasRaces = Objects.requireNonNullElse(hasRaces, !racedTables.isEmpty());
    chanceChannels = Objects.requireNonNullElse(chanceChannels, Map.of());
    chance = Objects.requireNonNullElse(chance, ChanceSummary.UNKNOWN);
    changesSchema = Objects.requireNonNullElse(changesSchema, true);
  }

  public static Needs read(OffLoop loop, Vault vault, String folder) {
    return CODEC.decode(loop.require(vault, folder, KEY));
  }
}
