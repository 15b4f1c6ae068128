package reprise.postgres.analysis.effects;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.raw.Exchange;

/**
 * A client's INSERT or UPDATE that alone writes to its table, so that the table's row changes show
 * which values it gave to columns.
 */
public final class OwnWrite {
  /** Stands for a value that had no effect. A replay keeps its own. */
  public static final String UNUSED = "\u001E";

  public final Table table;

  /** Whether a row that it proposes may leave no change. */
  public final boolean dropsRows;

  /** The columns that no trigger sets. */
  public final Set<String> stored = new HashSet<>();

  /** Those whose proposed values an upsert takes for the row that it updates. */
  public final Set<String> copied = new HashSet<>();

  /** Those whose proposed values have no effect if it updates. */
  public final Set<String> discarded = new HashSet<>();

  private final Set<String> names;

  public OwnWrite(Table table, boolean dropsRows) {
    this.table = table;
    this.dropsRows = dropsRows;
    names = Set.copyOf(table.qualifiedNames());
  }

  /** Those that an execution made to the table, if they were recorded and show all its rows. */
  public Optional<List<RowChange>> changes(Exchange call, Optional<List<RowChange>> recorded) {
    return recorded
        .map(all -> all.stream().filter(it -> names.contains(it.table())).toList())
        .filter(it -> !call.outcome.failed() && it.size() == call.outcome.rowCount());
  }

  /** What the statement gave a column in that change, or null if that is not known. */
  public @Nullable String given(RowChange change, String column) {
    String cell = stored.contains(column) ? change.after().get(column) : null;
    return cell == null || cell.isEmpty() || !canBeListed(cell) ? null : cell;
  }

  /** Whether a replay can tell the value from the marks in a list of given ones. */
  public static boolean canBeListed(String value) {
    return !value.equals(UNUSED) && !value.startsWith(UNUSED + "+") && value.indexOf('\u001F') < 0;
  }

  /** What an INSERT proposed for a column in each of those changes, or none if that is unknown. */
  public List<String> proposed(List<RowChange> changes, String column) {
    var values = new ArrayList<String>(changes.size());
    for (RowChange change : changes) {
      String value =
          change.kind() == RowChange.Kind.INSERT || copied.contains(column)
              ? given(change, column)
              : discarded.contains(column) ? UNUSED : null;
      if (value == null) {
        return List.of();
      }
      values.add(value);
    }
    return values;
  }
}
