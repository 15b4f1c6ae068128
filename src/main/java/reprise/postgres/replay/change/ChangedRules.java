package reprise.postgres.replay.change;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import reprise.model.Outcome;
import reprise.postgres.analysis.catalog.ChangedCode;
import reprise.postgres.replay.database.AsRestored;
import reprise.postgres.result.NoticeDigest;
import reprise.postgres.state.base.RestoredCode;
import reprise.postgres.state.base.RestoredCode.Definition;

/**
 * What turns rows away in a test database, and has changed since the restore.
 *
 * @param constraints each as TABLE.NAME, or for a NOT NULL as TABLE.COLUMN
 * @param domains those with other checks
 * @param secured the tables with other row security
 * @param dropped the names that no constraint or index has any more
 */
public record ChangedRules(
    Set<String> constraints, Set<String> domains, Set<String> secured, Set<String> dropped) {
  public static final ChangedRules NONE = new ChangedRules(Set.of(), Set.of(), Set.of(), Set.of());

  public static ChangedRules of(AsRestored restored) {
    RestoredCode changed = restored.changed();
    var dropped = new HashSet<>(constraintNames(restored.replaced()));
    dropped.removeAll(constraintNames(restored.definitions));
    return new ChangedRules(
        each(changed.only("constraint|not null|index"), Definition::bareId),
        each(changed.only("type"), Definition::name),
        each(changed.only("policy|row security"), Definition::name),
        dropped);
  }

  /** Whether production's error came from a constraint that is gone, and so cannot come again. */
  public boolean preclude(Outcome error) {
    return dropped.stream()
        .anyMatch(it -> NoticeDigest.ofViolation(error.sqlState(), it) == error.digest());
  }

  /** Whether one of them gave a statement the error with these fields. */
  public boolean raised(Map<Character, String> error, String statement) {
    return constraints.contains(error.get('t') + "." + error.getOrDefault('n', error.get('c')))
        || domains.contains(error.getOrDefault('d', ""))
        || (Errors.isFromPolicy(error) && ChangedCode.usedBy(statement, secured).isPresent());
  }

  private static Set<String> constraintNames(RestoredCode definitions) {
    return each(
        definitions.only("constraint|index"),
        it -> it.bareId().substring(it.id().indexOf('.') + 1));
  }

  private static Set<String> each(RestoredCode definitions, Function<Definition, String> part) {
    return definitions.all().stream().map(part).collect(Collectors.toSet());
  }
}
