package reprise.postgres.analysis.generated;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.sql.text.Tokens;

/** The tables that a transaction's statements may write, to check its row changes against. */
final class Foreseen {
  private final Schema schema;
  private final Set<Table> tables = new HashSet<>(4);

  /** The qualified names that have been found among them. */
  private final Set<String> names = new HashSet<>(4);

  private boolean all;

  Foreseen(Schema schema, List<Effects> statements) {
    this.schema = schema;
    for (Effects effects : statements) {
      all |= effects.isObscure() || effects.isExclusive();
      for (Effects.Access access : effects.accesses) {
        if (access.changes() != 0) {
          tables.add(access.table());
        }
      }
    }
  }

  /** The other tables that such changes are to. */
  List<Table> others(List<RowChange> changes) {
    var others = new ArrayList<Table>(0);
    for (RowChange change : all ? List.<RowChange>of() : changes) {
      if (!isTraced(change.table()) && !names.contains(change.table())) {
        Table table = schema.table(Tokens.of(change.table()).lastName());
        if (tables.contains(table) || !schema.hasTable(table.name)) {
          names.add(change.table());
        } else if (!others.contains(table)) {
          others.add(table);
        }
      }
    }
    return others;
  }

  private boolean isTraced(String name) {
    for (Table table : tables) {
      if (table.traced != null && table.traced.names.contains(name)) {
        return true;
      }
    }
    return false;
  }
}
