package reprise.postgres.objects;

import java.util.HashSet;
import java.util.Set;

/** Looks for sources of chance behind stored results. */
public final class HiddenChance {
  private final Schema schema;

  public HiddenChance(Schema schema) {
    this.schema = schema;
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
                query.readsClock
                    || query.anyRows
                    || !query.generated.isEmpty()
                    || !Set.of(Doubt.MATERIALIZED).containsAll(query.doubts)
                    || isStoredFor(query, seen));
  }
}
