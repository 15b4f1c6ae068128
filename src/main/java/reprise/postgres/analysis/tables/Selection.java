package reprise.postgres.analysis.tables;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.keys.KeyValues;
import reprise.postgres.analysis.keys.RowReach;
import reprise.postgres.analysis.keys.Times;
import reprise.postgres.analysis.keys.ValueNumbers;
import reprise.postgres.raw.Exchange;

/**
 * How an access chooses its rows, in terms that an execution's arguments and the capture's rows can
 * give values.
 *
 * @param columns those that its conditions confine to some values
 * @param ranges those that they only confine to a range
 * @param candidates confine the primary key so that together they hold every row that it may lock,
 *     at any time. None if that is not known.
 */
public record Selection(
    Reach reach,
    Map<Catalog.Column, Choice> columns,
    Map<Catalog.Column, Bounds> ranges,
    List<Map<Catalog.Column, Choice>> candidates) {
  public static final Selection WRITTEN =
      new Selection(Reach.WRITTEN, Map.of(), Map.of(), List.of());

  /** Which rows it comes to, if it succeeds. */
  public enum Reach {
    /** Any that meet its conditions. */
    MATCHING,
    /** The same, and it locks only those that the statement's result shows. */
    SHOWN,
    /** It looks for rows that meet its conditions, and finds none. */
    NONE,
    /** Only those that it writes, as an insert does. */
    WRITTEN,
    /** Those too that have an insert's unique values, and that it leaves as they are. */
    CONFLICTING
  }

  /** Some values. */
  public sealed interface Choice {
    /** Those that it is made from. */
    default List<Choice> parts() {
      return List.of();
    }

    /** Whether the text and the arguments alone give them, so that they hold in any replay. */
    default boolean isGiven() {
      return !has(LookedUp.class) && !has(Changed.class);
    }

    default boolean has(Class<? extends Choice> kind) {
      for (Choice part : parts()) {
        if (part.has(kind)) {
          return true;
        }
      }
      return kind.isInstance(this);
    }
  }

  /** A range from the least of some values to the greatest of others. Null leaves an end open. */
  public record Bounds(@Nullable Choice low, @Nullable Choice high, @Nullable LastRow last) {}

  /**
   * A query that sorts by a column first, and fills its limit, depends on no row beyond its last.
   *
   * @param place where its result shows the column
   */
  public record LastRow(int place, boolean descends, Choice limit) {}

  /** The two ends of the span that {@link Times#of} gives, less and plus some intervals. */
  public record Moment(
      RowReach.@Nullable Value value,
      long type,
      boolean converted,
      List<RowReach.Value> less,
      List<RowReach.Value> plus)
      implements Choice {}

  /** Those of any of its parts. */
  public record Either(List<Choice> parts) implements Choice {}

  /** What an operator on integers makes of each value of one part and each of the other. */
  public record Computed(char operator, List<Choice> parts) implements Choice {}

  /**
   * The texts of its two parts, one after the other. Each is {@link Listed}, {@link Digits} or
   * such.
   */
  public record Joined(List<Choice> parts) implements Choice {}

  /** The texts of the integers of its one part. */
  public record Digits(List<Choice> parts) implements Choice {}

  /** What {@code hashtext} makes of its one part, or {@code hashtextextended} of two. */
  public record Hashed(List<Choice> parts) implements Choice {}

  /** The integers from the least value of its one part to the greatest. */
  public record Series(List<Choice> parts) implements Choice {}

  public record Listed(List<RowReach.Value> values) implements Choice {}

  public record Elements(RowReach.Value array) implements Choice {}

  /** A column's values in the old or the new rows that the statement wrote. */
  public record Changed(Table table, Catalog.Column column, boolean old) implements Choice {}

  /** Its parts are the values of the look-up's columns. */
  public record LookedUp(Lookup lookup, List<Choice> parts) implements Choice {}

  /** Asks what values a column ever has in the rows with given values of others. */
  public record Lookup(Table table, List<Catalog.Column> by, Catalog.Column wanted) {}

  /** The one of the {@link ValueNumbers} that the arguments give the column in all its rows. */
  public long onlyValue(Catalog.Column column, Exchange call) {
    return columns.get(column) instanceof Listed(var values) && values.size() == 1
        ? ValueNumbers.of(values.getFirst(), KeyValues.Family.of(column).orElseThrow(), call)
        : ValueNumbers.UNKNOWN;
  }
}
