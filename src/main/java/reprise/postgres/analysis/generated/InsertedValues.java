package reprise.postgres.analysis.generated;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import reprise.model.Json;
import reprise.postgres.analysis.effects.CallSites;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.effects.InsertedColumns;
import reprise.postgres.analysis.effects.InsertedColumns.Site;
import reprise.postgres.analysis.generated.ExecutionValues.Given;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.changes.logical.RowIndex;
import reprise.postgres.raw.Exchange;

/**
 * What an execution gave its {@link InsertedColumns}, as an audit trigger does. Its row changes
 * show that. In a replay a trigger checks that each new row has the test server's own such values,
 * and puts production's in their place. See journal/costly-steps.md.
 */
public final class InsertedValues {
  /** In place of a column's name. Each value is a JSON object, by {@link Site#key}, for one row. */
  public static final String ROWS = "\u001Erows";

  private static final Given UNCHECKED = new Given(StoredCalls.NO_RELATION, "unchecked", List.of());

  private InsertedValues() {}

  /** Whether a step with these values gets any whose own counterparts a replay cannot check. */
  public static boolean areUnchecked(List<Given> given) {
    return given.contains(UNCHECKED);
  }

  /** Whether a replay will ask for them as they are listed, or their order does not matter. */
  public static boolean fitTheirRows(List<Given> given, Effects effects, Exchange call) {
    return ExecutionValues.keepsOrder(effects, call)
        || given.stream().allMatch(it -> it.values().stream().distinct().count() <= 1);
  }

  /** In the order of their rows, or null if they are not known. */
  public static @Nullable List<Given> given(
      @Nullable InsertedColumns columns, Exchange call, WritingTransaction writer) {
    if (columns == null) {
      return List.of();
    }
    RowIndex index = writer.survivors.rowChanges;
    List<RowChange> changes = writer.lasting(call);
    if (index == null
        || changes == null
        || !columns.targets.values().stream()
            .map(InsertedColumns.Target::table)
            .distinct()
            .allMatch(it -> it.isDecoded(index.keys))) {
      return null;
    }
    var rows = new LinkedHashMap<String, List<String>>(2);
    boolean unchecked = false;
    for (RowChange change : changes) {
      InsertedColumns.Target target = columns.targets.get(change.table());
      if (target == null) {
        continue;
      }
      var cells = new LinkedHashMap<String, @Nullable String>();
      for (Map.Entry<String, Site> it : target.sites().entrySet()) {
        String column = it.getValue().column();
        String cell = change.after().get(column);
        if (cell != null && target.table().typeOf(column).oid() == CallSites.TIMESTAMP) {
          cell = StoredCalls.instant(cell, call.now, writer.commitMicros());
          if (cell == null) {
            return null;
          }
        }
        cells.put(it.getKey(), cell);
        unchecked |= it.getValue().value().isUnchecked();
      }
      rows.computeIfAbsent(target.root(), _ -> new ArrayList<>(1))
          .add(Json.MAPPER.writeValueAsString(cells));
    }
    var given = new ArrayList<Given>(2);
    rows.forEach((root, values) -> given.add(new Given(root, ROWS, values)));
    if (unchecked) {
      given.add(UNCHECKED);
    }
    return given;
  }
}
