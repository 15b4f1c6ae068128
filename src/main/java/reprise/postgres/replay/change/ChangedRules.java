package reprise.postgres.replay.change;

import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
 * @param singleKeys the foreign keys that have no copies for partitions
 */
public record ChangedRules(
    Set<String> constraints,
    Set<String> domains,
    Set<String> secured,
    Set<String> dropped,
    Set<String> singleKeys) {
  public static final ChangedRules NONE =
      new ChangedRules(Set.of(), Set.of(), Set.of(), Set.of(), Set.of());

  private static final String SINGLE_KEYS =
      """
      SELECT conname FROM pg_constraint JOIN pg_class c ON c.oid = confrelid
      GROUP BY 1 HAVING bool_and(relkind <> 'p' AND (conparentid = 0 OR NOT relispartition))
      """;

  /** A run that an earlier release began lacks the keys. */
  public ChangedRules {
    singleKeys = Objects.requireNonNullElse(singleKeys, Set.of());
  }

  public static ChangedRules of(AsRestored restored) {
    RestoredCode changed = restored.changed();
    var dropped = new HashSet<>(constraintNames(restored.replaced()));
    dropped.removeAll(constraintNames(restored.definitions));
    return new ChangedRules(
        each(changed.only("constraint|not null|index"), Definition::bareId),
        each(changed.only("type"), Definition::name),
        each(changed.only("policy|row security"), Definition::name),
        dropped,
        Set.copyOf(restored.database.column(SINGLE_KEYS)));
  }

  /** Whether production's error is from the same foreign key, though its digest differs. */
  public boolean isFromKey(Outcome captured, String key) {
    if (!singleKeys.contains(key)) {
      return NoticeDigest.lacksOnlyNumber(captured, key)
          || NoticeDigest.hasOtherNumber(captured, key);
    }
    // With no number, it may also be from another key that has changed or is gone.
    return NoticeDigest.lacksOnlyNumber(captured, key)
        && Stream.concat(
                dropped.stream(), constraints.stream().map(it -> it.substring(it.indexOf('.') + 1)))
            .noneMatch(it -> NoticeDigest.lacksOnlyNumber(captured, it));
  }

  /** Whether production's error came from a constraint that is gone, and so cannot come again. */
  public boolean preclude(Outcome error) {
    return dropped.stream().anyMatch(it -> NoticeDigest.ofViolation(it) == error.digest());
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
