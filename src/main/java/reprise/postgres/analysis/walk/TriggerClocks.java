package reprise.postgres.analysis.walk;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.sql.parse.Code;
import reprise.postgres.sql.parse.Command;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.text.FreshCalls;
import reprise.postgres.sql.text.Tokens;

/** Finds the triggers' steps such as {@code NEW.at := clock_timestamp()}. */
final class TriggerClocks {
  private TriggerClocks() {}

  /** By column, the calls that run at most once for a row, and whose values that row then has. */
  static Map<String, Expr> of(Schema schema, Table table, int event) {
    var calls = new LinkedHashMap<String, Expr>();
    var assigned = new ArrayList<String>();
    for (Catalog.Trigger trigger : table.all(Catalog.Relation::triggers)) {
      if (!trigger.is(event)) {
        continue;
      }
      List<Catalog.Routine> routines = schema.routines(trigger.routine());
      if (routines.size() != 1 || !routines.getFirst().isReadable()) {
        return Map.of();
      }
      Tokens body = Tokens.of(routines.getFirst().body());
      boolean setsRow = trigger.is(Catalog.Trigger.BEFORE | Catalog.Trigger.ROW);
      if (setsRow && (body.has("loop") || !onlyReturnsNew(body))) {
        return Map.of();
      }
      for (Code.Step step : schema.code(routines.getFirst()).steps()) {
        step.targets().forEach(it -> assigned.add(it.parts().getLast()));
        if (setsRow
            && step.targets().size() == 1
            && step.targets().getFirst().parts().equals(List.of("new", assigned.getLast()))
            && step.command() instanceof Command.Query query
            && query.isBare()
            && query.body() instanceof Command.Select select
            && select.targets().size() == 1
            && select.targets().getFirst().value() instanceof Expr.Call call
            && FreshCalls.CLOCKS.contains(call.name())) {
          calls.put(assigned.getLast(), call);
        }
      }
    }
    calls.keySet().removeIf(it -> Collections.frequency(assigned, it) > 1);
    return assigned.contains("new") ? Map.of() : calls;
  }

  private static boolean onlyReturnsNew(Tokens body) {
    for (int i = 0; i < body.size(); i++) {
      if (body.is(i, "return") && !body.is(i + 1, "new", ";")) {
        return false;
      }
    }
    return true;
  }
}
