package reprise.postgres.analysis.tables;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.keys.KeyLayout;
import reprise.postgres.analysis.keys.ValueNumbers;
import reprise.postgres.changes.logical.RowChange;

/** What is known of a table whose every change is among a capture's row changes. */
public final class TracedTable {
  /**
   * A line with an object for each value of some columns. A commit amends those of its old and new
   * rows, unless it changes none of the columns in {@code mask}.
   *
   * @param since by then, all transactions had ended that were stamped without it
   * @param isOrdered whether it has one column, whose values lie in their order, nulls too
   * @param ofQueues whether those who lock its rows amend it too, for statements that skip locks
   */
  public record ValueLine(
      String name, KeyLayout layout, long mask, long since, boolean isOrdered, boolean ofQueues) {
    ValueLine unread() {
      return new ValueLine(name, layout, mask, Long.MAX_VALUE, isOrdered, ofQueues);
    }
  }

  /** Those with the most columns come first, and of those the ones that fewer updates reach. */
  public final List<ValueLine> lines = new ArrayList<>(0);

  public final Map<Selection.Lookup, LookupIndex> indexes = new LinkedHashMap<>(0);

  /** Whether a trigger may leave a row locked and unchanged. */
  public final boolean skipsRows;

  /** As row changes name its relations. */
  public final Set<String> names;

  public @Nullable OldValues oldValues;

  /** The columns of which an update's record has the old value whenever it changes. */
  private final List<String> identity;

  public TracedTable(Table table, boolean skipsRows, List<String> identity) {
    this.skipsRows = skipsRows;
    this.identity = identity;
    names = Set.copyOf(table.qualifiedNames());
  }

  /**
   * As {@link OldValues#before}.
   *
   * @param assigned false if no update of the statement can change the column
   */
  public long before(RowChange change, Catalog.Column column, boolean assigned) {
    if (change.before().containsKey(column.name())) {
      return ValueNumbers.ofCell(column, change.before());
    }
    if (change.kind() == RowChange.Kind.UPDATE && (!assigned || identity.contains(column.name()))) {
      return ValueNumbers.ofCell(column, change.after());
    }
    return oldValues == null ? ValueNumbers.UNKNOWN : oldValues.before(change, column);
  }

  List<ChangeSink> sinks() {
    return Stream.<ChangeSink>concat(Stream.ofNullable(oldValues), indexes.values().stream())
        .toList();
  }
}
