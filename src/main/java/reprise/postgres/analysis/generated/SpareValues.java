package reprise.postgres.analysis.generated;

import java.util.List;
import java.util.Set;
import reprise.model.Outcome;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.analysis.walk.Triggers;
import reprise.postgres.result.NoticeDigest;

/**
 * Says whether it matters that a column gets a spare value from its sequence's far end, in place of
 * one that was not recorded.
 */
record SpareValues(Schema schema, Table table, String column) {
  /** bigint, integer and text. */
  private static final Set<Long> ROOMY_TYPES = Set.of(20L, 23L, 25L);

  private static final Set<String> COLLISIONS = Set.of("23505", "23P01");

  /** The server raises these before it fires a row's AFTER triggers. */
  private static final Set<String> REJECTED_ROW = Set.of("23502", "23505", "23514", "23P01");

  /** Whether a statement with this outcome in production may get another. */
  boolean mayChange(Outcome outcome) {
    return mayBeRejected() || mayHaveCollided(outcome) || mayUpsetATrigger(outcome);
  }

  private boolean mayBeRejected() {
    long mask = table.mask(List.of(column));
    return table.mayReject(column)
        || (table.maskWhere(it -> it.checked() || !ROOMY_TYPES.contains(it.type())) & mask) != 0
        || table.maskWhere(it -> it.derived() && (table.mentioned(it.fill()) & mask) != 0) != 0
        || table.all(Catalog.Relation::foreignKeys).stream()
            .anyMatch(it -> it.columns().contains(column));
  }

  /** Whether a trigger may have raised this error for the very value that production drew. */
  boolean mayAvoid(Outcome error) {
    return NoticeDigest.isByCode(error) && isReadByATrigger(error);
  }

  /** A trigger's own error often names the row's key. A doubt would excuse any change to it. */
  private boolean mayUpsetATrigger(Outcome outcome) {
    return isReadByATrigger(outcome)
        && (!NoticeDigest.isByCode(outcome)
            || new Triggers(schema, table).assigned(Catalog.Trigger.INSERT) != 0);
  }

  private boolean isReadByATrigger(Outcome outcome) {
    var triggers = new Triggers(schema, table);
    long used = REJECTED_ROW.contains(outcome.sqlState()) ? triggers.usedEarly() : triggers.used();
    return (used & table.mask(List.of(column))) != 0;
  }

  /** Whether production's own value may have been the duplicate, which a spare one never is. */
  private boolean mayHaveCollided(Outcome error) {
    if (!COLLISIONS.contains(error.sqlState())) {
      return false;
    }
    List<Catalog.Index> named =
        schema.catalog().indexes().stream()
            .filter(it -> NoticeDigest.ofViolation(it.name()) == error.digest())
            .toList();
    return named.isEmpty() || named.stream().anyMatch(it -> it.columns().contains(column));
  }
}
