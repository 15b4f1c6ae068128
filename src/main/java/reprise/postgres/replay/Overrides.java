package reprise.postgres.replay;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import reprise.postgres.base.Definitions;
import reprise.postgres.base.Needs;
import reprise.postgres.objects.Catalog;

/**
 * The changes to a test database that a replay's own way of running may hide, in words.
 *
 * @param untested those that keep a run from being consistent
 * @param mayLock those that may take locks which production did not
 */
record Overrides(List<String> untested, List<String> mayLock) {
  static final Overrides NONE = new Overrides(List.of(), List.of());

  private static final int MAX_NAMED = 10;

  static Overrides of(Defaults defaults, Users users, Needs needs, Definitions changed) {
    List<String> mayLock = mayLock(defaults.production, defaults.test, changed);
    var untested = new ArrayList<>(defaults.overridden(needs));
    untested.addAll(users.loginLimits(needs.connections()));
    if (needs.usage().serializableSessions() > 1 && !mayLock.isEmpty()) {
      untested.add(
          "SERIALIZABLE transactions are replayed as REPEATABLE READ, which hides any serialization"
              + " failures that these changes add: "
              + String.join(", ", mayLock));
    }
    return new Overrides(untested, mayLock);
  }

  private static List<String> mayLock(Catalog production, Catalog test, Definitions changed) {
    var changes = new ArrayList<String>();
    changed
        .only("trigger|routine|rule|policy")
        .all()
        .forEach(it -> changes.add("the " + it.kind() + " " + it.id()));
    var captured = new HashMap<String, Catalog.Relation>();
    production.relations().forEach(it -> captured.put(it.qualified(), it));
    for (Catalog.Relation now : test.relations()) {
      Catalog.Relation before = captured.getOrDefault(now.qualified(), now);
      now.foreignKeys().stream()
          .filter(key -> !before.foreignKeys().contains(key))
          .forEach(
              key ->
                  changes.add("the foreign key from %s to %s".formatted(now.name(), key.parent())));
      if (now.uniques().size() > before.uniques().size() || !now.key().equals(before.key())) {
        changes.add("a unique key of " + now.name());
      }
    }
    return changes.stream().limit(MAX_NAMED).toList();
  }
}
