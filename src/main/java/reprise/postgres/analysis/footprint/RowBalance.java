package reprise.postgres.analysis.footprint;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import reprise.model.Touch;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.effects.Effects.Access;
import reprise.postgres.analysis.effects.Effects.Mode;
import reprise.postgres.analysis.tables.Cells;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.raw.Exchange;
import reprise.postgres.sql.text.Verb;

/**
 * The fewest rows that recorded commits have added to each table. So a table's digests can show a
 * write that is not recorded, even one that has left no row.
 */
public final class RowBalance {
  /** Stands for a number of rows that is not known. */
  public static final long UNKNOWN = Long.MIN_VALUE;

  private final Schema schema;

  /** Has each table that they may have written. */
  private final Map<String, Long> leastGained = new HashMap<>();

  private boolean lost;

  public RowBalance(Schema schema) {
    this.schema = schema;
  }

  /**
   * Takes a statement of a committed transaction.
   *
   * @param lasts false if it may have been undone, or may have written a temporary table instead
   */
  public void add(Footprint footprint, Exchange call, boolean lasts) {
    Effects effects = footprint.effects;
    lost |= effects.verb == Verb.SCHEMA;
    for (Cells cells : footprint.changes) {
      lost |= cells.rows().table().equals(Touch.EVERY_TABLE);
    }
    for (Access access : effects.accesses) {
      if (access.changes() != 0) {
        boolean counted =
            access.own()
                && !call.is(Exchange.Flag.SUSPENDED)
                && !effects.command.is(0, "merge")
                && (!effects.writing.indirect || effects.verb == Verb.COPY);
        long rows = call.outcome.rowCount();
        long gained = 0;
        if (access.mode() == Mode.DELETE) {
          gained = counted ? -rows : UNKNOWN;
        } else if (access.mode() == Mode.INSERT && counted && lasts) {
          // COPY TO counts its lines, a header or a trailer included.
          boolean exact = !effects.command.has("stdout");
          gained = exact && effects.count(access.table(), Mode.UPDATE) == 0 ? rows : 0;
        }
        leastGained.merge(access.table().name, gained, RowBalance::sum);
      }
    }
  }

  /** For a recorded command that may have written anything. */
  public void lose() {
    lost = true;
  }

  public Totals totals() {
    return new Totals(
        schema.tables.values().stream()
            .distinct()
            .filter(
                it ->
                    !lost && it.definitions.stream().allMatch(part -> part.kind().matches("[rp]")))
            .map(it -> new Total(List.copyOf(it.qualifiedNames()), leastGained.get(it.name)))
            .toList());
  }

  /** Those of the tables whose rows can be counted. */
  public record Totals(List<Total> tables) {
    /**
     * A table that someone else has surely written.
     *
     * @param gained by each table whose digest has changed, how many more rows it has
     * @param suspected takes the name of a table or a partition
     */
    public Optional<String> unexplained(Map<String, Long> gained, Predicate<String> suspected) {
      return tables.stream()
          .filter(it -> it.names.stream().anyMatch(suspected))
          .flatMap(it -> it.unexplained(gained).stream())
          .findFirst();
    }
  }

  /** A table with its partitions. {@code leastGained} is null if no recorded commit wrote it. */
  public record Total(List<String> names, @Nullable Long leastGained) {
    private Optional<String> unexplained(Map<String, Long> gained) {
      List<String> changed = names.stream().filter(gained::containsKey).toList();
      long rows =
          changed.stream()
              .map(it -> Objects.requireNonNull(gained.get(it)))
              .reduce(0L, RowBalance::sum);
      return changed.stream()
          .findFirst()
          .filter(_ -> rows != UNKNOWN && (leastGained == null || rows < leastGained));
    }
  }

  private static long sum(long one, long other) {
    return one == UNKNOWN || other == UNKNOWN ? UNKNOWN : one + other;
  }
}
