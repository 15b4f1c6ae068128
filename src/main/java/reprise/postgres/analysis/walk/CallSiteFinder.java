package reprise.postgres.analysis.walk;

import static reprise.postgres.analysis.effects.CallSites.IN_SELECT;
import static reprise.postgres.analysis.effects.CallSites.IN_SET;
import static reprise.postgres.analysis.effects.CallSites.TIMESTAMP;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.CallSites;
import reprise.postgres.analysis.effects.CallSites.Site;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.effects.InsertedColumns;
import reprise.postgres.analysis.effects.OwnWrite;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.sql.parse.Command;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.text.FreshCalls;

/** Finds a statement's {@link CallSites}. */
final class CallSiteFinder {
  private static final Set<Long> FOR_CLOCKS = Set.of(TIMESTAMP, 1184L);

  private static final Set<Long> FOR_UUIDS = Set.of(2950L, 25L, 1043L);

  private CallSiteFinder() {}

  /**
   * @param inserts all that the statement may run
   * @param without gives its effects without those of some calls, and of {@link
   *     InsertedColumns#code}
   */
  static @Nullable CallSites of(
      Schema schema,
      Command command,
      Effects effects,
      List<Command.Insert> inserts,
      BiFunction<List<Expr>, Set<Object>, Effects> without) {
    if (!effects.doubts.contains(Doubt.VOLATILE) && !effects.doubts.contains(Doubt.SERVER_STATE)) {
      return null;
    }
    var own = new ArrayList<Site>();
    var inTriggers = new ArrayList<Site>();
    OwnWrite write = effects.ownWrite;
    if (write != null) {
      var finder = new Finder(schema, write.table, own);
      var triggers = new Finder(schema, write.table, inTriggers);
      if (command instanceof Command.Insert insert) {
        finder.addRows(insert);
        finder.addAssignments(insert.assignments(), effects.writing.listedRows == 1);
        if (insert.onConflict() == Command.OnConflict.FAIL) {
          triggers.addTriggers(Catalog.Trigger.INSERT);
        }
      } else if (command instanceof Command.Change update) {
        finder.addAssignments(update.assignments(), effects.result.oneRow);
        triggers.addTriggers(Catalog.Trigger.UPDATE);
      }
    }
    List<Expr> calls = Stream.concat(own.stream(), inTriggers.stream()).map(Site::call).toList();
    InsertedColumns inserted = InsertSiteFinder.of(schema, effects, inserts);
    if ((calls.isEmpty() && inserted == null)
        || own.size() != FreshCalls.in(effects.command).length) {
      return null;
    }
    Effects known = without.apply(calls, inserted == null ? Set.of() : inserted.code);
    // A replay stops the clock of all code, so no other may read it.
    return inTriggers.isEmpty() || !known.doubts.contains(Doubt.VOLATILE)
        ? new CallSites(calls.isEmpty() ? null : write, own, inTriggers, inserted, known)
        : null;
  }

  /** Collects sites in the order of the statement's text. */
  private record Finder(Schema schema, Table table, List<Site> sites) {
    void addRows(Command.Insert insert) {
      var insertion = new Insertion(insert, table);
      for (int row = 0; row < insertion.rows.size(); row++) {
        addRow(insertion.rows.get(row), insertion.columns, row);
      }
      if (insert.onConflict() == Command.OnConflict.FAIL
          && insert.rows() instanceof Command.Query query
          && query.isBare()
          && query.body() instanceof Command.Select select
          && !select.distinct()
          && select.distinctOn().isEmpty()
          && select.groups().isEmpty()) {
        List<Expr> values = select.targets().stream().map(Command.Target::value).toList();
        addRow(values, insertion.columns, IN_SELECT);
      }
    }

    void addAssignments(List<Command.Assignment> assignments, boolean once) {
      for (Command.Assignment it : assignments) {
        if (it.columns().size() == 1 && !it.partial()) {
          add(it.value(), it.columns().getFirst(), IN_SET, once);
        }
      }
    }

    void addTriggers(int event) {
      TriggerClocks.of(schema, table, event)
          .forEach((column, it) -> add(it, column, IN_SET, false));
    }

    private void addRow(List<Expr> values, List<String> columns, int row) {
      for (int i = 0; i < Math.min(Insertion.placed(values), columns.size()); i++) {
        add(values.get(i), columns.get(i), row, row >= 0);
      }
    }

    /** {@code once} is true if the text proves that no two rows get the value. */
    private void add(Expr value, String column, int row, boolean once) {
      if (!(value instanceof Expr.Call call) || !call.arguments().isEmpty()) {
        return;
      }
      long type = table.typeOf(column).oid();
      List<Catalog.Routine> own = schema.routines(call.name());
      if (FreshCalls.CLOCKS.contains(call.name())
          ? FOR_CLOCKS.contains(type) && own.isEmpty()
          : FreshCalls.UUIDS.contains(call.name())
              && FOR_UUIDS.contains(type)
              && once
              && own.stream().allMatch(it -> it.language().equals("c"))) {
        sites.add(new Site(call, column, type, row));
      }
    }
  }
}
