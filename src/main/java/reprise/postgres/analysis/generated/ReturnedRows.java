package reprise.postgres.analysis.generated;

import static reprise.postgres.analysis.keys.ValueNumbers.UNKNOWN;

import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.pgwire.Fields;
import reprise.postgres.analysis.catalog.Catalog.Column;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.effects.Shown;
import reprise.postgres.analysis.keys.InputText;
import reprise.postgres.analysis.keys.ValueNumbers;
import reprise.postgres.analysis.tables.Selection;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.raw.Exchange;

/**
 * The rows that a session's latest queries returned. They stand in for a base that cannot be read,
 * since an application mostly loads a row before it changes it.
 */
public final class ReturnedRows {
  private static final int MAX_KEPT = 8;

  private record Sighting(Shown shown, Selection selection, Exchange call) {}

  private final ArrayDeque<Sighting> latest = new ArrayDeque<>(0);

  public void note(Effects effects, Exchange call, WritingTransaction writer) {
    for (Shown shown : effects.shown) {
      Table table = shown.read().table();
      Selection selection = effects.selections.get(shown.read());
      if (table.traced != null
          && table.traced.oldValues != null
          && !table.traced.oldValues.hasBase()
          && selection != null
          && !(call.beforeBase || call.outcome.failed() || call.outcome.rowCount() == 0)
          && !writer.mayStoreUnseen(table, Table.ALL)) {
        latest.addFirst(new Sighting(shown, selection, call));
        if (latest.size() > MAX_KEPT) {
          latest.removeLast();
        }
      }
    }
  }

  /** One of the {@link ValueNumbers}. The change must be the capture's first to its row. */
  public long before(Table table, RowChange change, Column column) {
    var key = change.before().isEmpty() ? change.after() : change.before();
    for (Sighting it : latest) {
      if (it.shown.read().table() != table) {
        continue;
      }
      for (var rows = new ByteReader(it.call.outcome.sample()); rows.hasMore(); ) {
        List<byte @Nullable []> row = Fields.values(rows);
        long value = value(it, row, column);
        if (value != UNKNOWN
            && table.key().stream()
                .allMatch(part -> isSame(value(it, row, part), ValueNumbers.ofCell(part, key)))) {
          return value;
        }
      }
    }
    return UNKNOWN;
  }

  private static boolean isSame(long one, long other) {
    return one == other && one != UNKNOWN;
  }

  private static long value(Sighting it, List<byte @Nullable []> row, Column column) {
    Integer place = it.shown.places().get(column);
    if (place == null || place >= it.call.statement.columnTypes().size()) {
      return it.selection.onlyValue(column, it.call);
    }
    byte[] cell = row.get(place);
    return cell == null
        ? ValueNumbers.NULL
        : InputText.of(it.call, place, cell)
            .map(text -> ValueNumbers.ofCell(column, text))
            .orElse(UNKNOWN);
  }
}
