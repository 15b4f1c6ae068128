package reprise.postgres.analysis.footprint;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.tables.Cells;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.changes.logical.RowChange;

/**
 * What a statement's row changes come to, as far as that decides whether they can mend it. Assembly
 * makes it on any core, so that the stamping thread need not read the rows.
 *
 * @param written the columns that the statement may write
 * @param kinds the distinct ones among its changes, in their order
 */
public record ChangeOutline(Map<Table, Long> written, List<Kind> kinds) {
  private static final int MAX_CHARACTERS = 1 << 20;

  /** A kind of change to one table or partition. */
  public record Kind(String table, RowChange.Kind kind) {}

  /** Null if it locks nothing, or its changes are unknown or too large for one step. */
  public static @Nullable ChangeOutline of(Schema schema, Footprint footprint) {
    List<RowChange> changes =
        footprint.releases.isEmpty() ? null : footprint.values.rowChanges().orElse(null);
    if (changes == null) {
      return null;
    }
    var kinds = new ArrayList<Kind>(2);
    long characters = 0;
    for (RowChange change : changes) {
      characters += change.size();
      if (characters > MAX_CHARACTERS) {
        return null;
      }
      var kind = new Kind(change.table(), change.kind());
      if (!kinds.contains(kind)) {
        kinds.add(kind);
      }
    }
    return new ChangeOutline(masks(schema, footprint.changes), kinds);
  }

  static Map<Table, Long> masks(Schema schema, List<Cells> cells) {
    var masks = new LinkedHashMap<Table, Long>(4);
    for (Cells it : cells) {
      masks.merge(schema.table(it.rows().table()), it.columns(), (a, b) -> a | b);
    }
    return masks;
  }
}
