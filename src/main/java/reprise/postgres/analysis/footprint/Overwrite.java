package reprise.postgres.analysis.footprint;

import java.util.ArrayList;
import java.util.List;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.keys.KeyValues.Family;
import reprise.postgres.analysis.tables.Cells;
import reprise.postgres.analysis.tables.Table;

/**
 * Finds the cells that a statement has surely replaced or deleted, not just those that it may have.
 */
public final class Overwrite {
  private Overwrite() {}

  public static List<Cells> cellsOf(Footprint footprint) {
    var cells = new ArrayList<Cells>();
    for (Effects.Access access : footprint.effects.accesses) {
      Table table = access.table();
      boolean ofAllRows = footprint.effects.unconditional.contains(access);
      boolean sure =
          ofAllRows
              || (access.mode() != Effects.Mode.INSERT
                  && footprint.hitAllKeys(access)
                  && hasExactKey(table));
      if (sure && access.changes() != 0 && isPlain(table)) {
        // A generated column is computed from others, which may still be tainted.
        long kept =
            access.mode() == Effects.Mode.UPDATE ? table.maskWhere(Catalog.Column::derived) : 0;
        // A key whose value is not known stands for the whole table.
        footprint.values.rows(table, access.rows()).stream()
            .filter(rows -> ofAllRows || rows.isRow())
            .forEach(rows -> cells.add(new Cells(rows, access.changes() & ~kept)));
      }
    }
    return cells;
  }

  /** Whether no other row shares a key's point on the line. */
  private static boolean hasExactKey(Table table) {
    return table.key().size() == 1 && !Family.TEXT.has(table.key().getFirst().type());
  }

  /** Whether it is one table, whose writes no trigger, rule or policy can divert. */
  private static boolean isPlain(Table table) {
    return table.isAsInCatalog()
        && table.isOneRelation()
        && table.parts.stream()
            .allMatch(
                it ->
                    it.kind().equals("r")
                        && it.columns().size() <= Table.COLUMN_BITS
                        && it.triggers().isEmpty()
                        && it.onAccess().isEmpty()
                        && !it.hasRules());
  }
}
