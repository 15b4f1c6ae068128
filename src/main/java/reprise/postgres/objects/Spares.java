package reprise.postgres.objects;

import java.util.List;
import java.util.Set;
import reprise.model.Outcome;
import reprise.postgres.server.Raised;

/**
 * Says whether it matters that a column gets a spare value from its sequence's far end, in place of
 * one that was not recorded.
 */
record Spares(Schema schema, Table table, String column) {
  /** bigint, integer and text. */
  private static final Set<Long> ROOMY_TYPES = Set.of(20L, 23L, 25L);

  private static final Set<String> COLLISIONS = Set.of("23505", "23P01");

  /** Whether a type, a constraint or code may turn it away. */
  boolean mayBeRejected() {
    long mask = table.mask(List.of(column));
    return table.mayReject(column)
        || (table.maskWhere(it -> !ROOMY_TYPES.contains(it.type())) & mask) != 0
        || table.maskWhere(it -> it.derived() && (table.mentioned(it.fill()) & mask) != 0) != 0
        || table.all(Catalog.Relation::foreignKeys).stream()
            .anyMatch(it -> it.columns().contains(column))
        // A domain's check does not say which column it is for.
        || table.parts.stream().anyMatch(it -> it.checks().contains("VALUE"))
        || (new Triggers(schema, table).used() & mask) != 0;
  }

  /** Whether production's own value may have been the duplicate, which a spare one never is. */
  boolean mayHaveCollided(Outcome error) {
    List<Catalog.Index> named =
        schema.catalog().indexes().stream()
            .filter(it -> Raised.ofViolation(error.sqlState(), it.name()) == error.digest())
            .toList();
    return COLLISIONS.contains(error.sqlState())
        && (named.isEmpty()
            || named.stream().anyMatch(it -> it.columns().contains(column)));
  }
}
