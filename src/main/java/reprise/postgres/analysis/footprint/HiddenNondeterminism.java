package reprise.postgres.analysis.footprint;

import java.util.HashSet;
import java.util.Set;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.walk.Schema;

/** Looks for sources of nondeterminism behind stored results. */
public final class HiddenNondeterminism {
  private final Schema schema;
  private final StoredTimes storedTimes;

  public HiddenNondeterminism(Schema schema, StoredTimes storedTimes) {
    this.schema = schema;
    this.storedTimes = storedTimes;
  }

  /** Whether a materialized view that it reads may have other rows each time it is filled. */
  public boolean isStoredFor(Effects effects) {
    return isStoredFor(effects, new HashSet<>());
  }

  private boolean isStoredFor(Effects effects, Set<Table> seen) {
    return effects.accesses.stream().map(Effects.Access::table).filter(seen::add).toList().stream()
        .flatMap(table -> table.definitions.stream())
        .filter(it -> it.kind().equals("m"))
        .map(view -> schema.effects(view.checks()))
        .anyMatch(
            query ->
                query.times.readsClock
                    || storedTimes.mayBeCastBy(query)
                    || query.result.anyRows
                    || !query.generation.values.isEmpty()
                    || !Set.of(Doubt.MATERIALIZED).containsAll(query.doubts)
                    || isStoredFor(query, seen));
  }
}
