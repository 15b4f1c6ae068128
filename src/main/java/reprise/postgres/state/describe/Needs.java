package reprise.postgres.state.describe;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import reprise.model.Codec;
import reprise.model.Touch;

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
 * @param chanceChannels those whose payloads may differ from run to run, each with the texts of the
 *     statements in doubt that notify on it. An empty name may be any.
 * @param changesSchema whether a request may alter a definition that is not temporary
 * @param deallocates whether a request has code that may drop prepared statements
 * @param preparedTransactions the most that were between their two phases at once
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
    NondeterminismSummary chance,
    Boolean changesSchema,
    Causes causes,
    Boolean deallocates,
    Integer preparedTransactions) {
  public static final String KEY = "postgres/needs";
  public static final Codec<Needs> CODEC = Codec.json(Needs.class);

  /**
   * @param tables those in which a source of nondeterminism may have left other rows
   * @param sparesRequests whether some request is in doubt for another reason
   */
  public record NondeterminismSummary(List<String> tables, boolean sparesRequests) {
    static final NondeterminismSummary UNKNOWN =
        new NondeterminismSummary(List.of(Touch.EVERY_TABLE), false);
  }

  /**
   * The writes that a replay mostly repeats, and may not. A set of them is a mask. Each statement
   * that raced has a bit, which it shares once those run out. All that may fail on a bad row have
   * one.
   *
   * @param tables those that may differ if such a write comes out differently, each with its causes
   * @param followingPlans the races that a query's plan may decide
   */
  public record Causes(Map<String, Long> tables, long followingPlans) {
    public static final long ALL = -1;
    public static final long BAD_ROWS = Long.MIN_VALUE;
    public static final long RACES = ~BAD_ROWS;

    /** The one bit of all races that leave nothing behind in any table. */
    public static final long CONTAINED = 1L << 61;

    /** For a capture that does not tell them apart. */
    static Causes anyOf(List<String> racedTables, boolean followPlans) {
      var tables = new HashMap<>(Map.of(Touch.EVERY_TABLE, BAD_ROWS));
      racedTables.forEach(table -> tables.put(table, ALL));
      return new Causes(tables, followPlans ? ALL : 0);
    }

    public long of(String table) {
      return tables.getOrDefault(table, 0L) | tables.getOrDefault(Touch.EVERY_TABLE, 0L);
    }

    public List<String> tablesOf(long causes) {
      return tables.keySet().stream()
          .filter(it -> (tables.getOrDefault(it, 0L) & causes) != 0)
          .toList();
    }
  }

  /** Captures from earlier releases lack some of these. */
  public Needs {
    asItself = Objects.requireNonNullElse(asItself, false);
    racedTables = Objects.requireNonNullElse(racedTables, List.of());
    racesFollowPlans = Objects.requireNonNullElse(racesFollowPlans, false);
    usage = Objects.requireNonNullElse(usage, Usage.UNKNOWN);
    hasRaces = Objects.requireNonNullElse(hasRaces, !racedTables.isEmpty());
    chanceChannels = Objects.requireNonNullElse(chanceChannels, Map.of());
    chance = Objects.requireNonNullElse(chance, NondeterminismSummary.UNKNOWN);
    changesSchema = Objects.requireNonNullElse(changesSchema, true);
    deallocates = Objects.requireNonNullElse(deallocates, changesSchema);
    preparedTransactions = Objects.requireNonNullElse(preparedTransactions, 0);
    causes = Objects.requireNonNullElse(causes, Causes.anyOf(racedTables, racesFollowPlans));
  }
}
