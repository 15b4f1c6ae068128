package reprise.postgres.replay.change;

import static java.util.stream.Collectors.toSet;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.ChangedCode;
import reprise.postgres.replay.database.AsRestored;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.state.base.RestoredCode;
import reprise.postgres.state.base.RestoredCode.Definition;

/**
 * Which changes may shape a statement's result.
 *
 * @param names those of what has changed, and of all that may lead to it
 * @param dynamic one that SQL of unknown text may use, or null
 */
public record ResultReach(Set<String> names, @Nullable String dynamic) {
  static final ResultReach NONE = new ResultReach(Set.of(), null);

  private static final String KINDS = "routine|operator|rule|policy|row security|cast|text search";

  /** The words of code that asks about rights, or that may catch a denial. */
  private static final Set<String> OF_RIGHTS =
      Tokens.words(
          "pg_has_role has_table_privilege has_column_privilege has_any_column_privilege"
              + " has_sequence_privilege has_function_privilege has_schema_privilege"
              + " has_database_privilege insufficient_privilege 42501 others");

  static ResultReach of(AsRestored restored) {
    return of(
        restored, ChangeReach.changes(restored).filter(ResultReach::shapes).map(Definition::name));
  }

  /**
   * The same for what is no code: types, inheritance, and who may see or do what.
   *
   * @param otherUsers whether the capture's users differ from production's
   */
  static ResultReach ofData(AsRestored restored, boolean otherUsers) {
    Set<String> retyped =
        restored.replaced().only("type").all().stream().map(Definition::name).collect(toSet());
    boolean otherRights = otherUsers || hasOtherRoles(restored);
    Stream<Definition> changes =
        Stream.of(
                restored.replaced().only("column|type|parent").all().stream(),
                restored.changed().only("parent").all().stream(),
                restored.definitions.only("column").all().stream().filter(it -> it.mayUse(retyped)),
                restored.definitions.all().stream()
                    .filter(
                        it ->
                            it.kind().equals("row security")
                                || (shapes(it) && it.mayUse(OF_RIGHTS)))
                    .filter(_ -> otherRights))
            .flatMap(it -> it);
    return of(restored, changes.flatMap(ChangeReach::leads).map(Definition::name));
  }

  /** What leads to SQL that is not analysed: dynamic SQL, and rules other than views'. */
  static ResultReach ofUnreadable(AsRestored restored) {
    return of(
        restored,
        Stream.concat(
            Stream.of(ChangeReach.EXECUTE),
            restored.definitions.only("rule").all().stream()
                .filter(it -> !it.id().endsWith(".\"_RETURN\""))
                .map(Definition::name)));
  }

  /** A view is read as its owner, and a table's owner passes its policies. */
  private static boolean hasOtherRoles(AsRestored restored) {
    return !restored.replaced().only("role").all().isEmpty()
        || !owners(restored.definitions).containsAll(owners(restored.replaced()));
  }

  private static Set<String> owners(RestoredCode code) {
    return code.only("right").all().stream()
        .map(it -> it.subject() + " " + it.text().replaceFirst("\\D.*", ""))
        .collect(toSet());
  }

  private static ResultReach of(AsRestored restored, Stream<String> changes) {
    List<String> changed = changes.sorted().toList();
    if (changed.isEmpty()) {
      return NONE;
    }
    Set<String> names =
        withUsers(
            restored,
            Stream.concat(changed.stream(), Stream.of(ChangeReach.EXECUTE, "query_to_xml"))
                .toList());
    // A client's own EXECUTE comes with the text that it runs.
    names.remove(ChangeReach.EXECUTE);
    return new ResultReach(names, changed.getFirst());
  }

  static boolean shapes(Definition it) {
    return it.kind().matches(KINDS)
        || (it.kind().equals("trigger") && it.text().contains(" INSTEAD OF "));
  }

  /** The names, and those of all whose results they may shape. */
  static Set<String> withUsers(AsRestored restored, Collection<String> names) {
    return new RestoredCode(
            restored.definitions.all().stream()
                .filter(ResultReach::shapes)
                .flatMap(ChangeReach::leads)
                .toList())
        .withUsers(names);
  }

  Optional<String> from(String statement) {
    return ChangedCode.usedBy(statement, names)
        .or(() -> Optional.ofNullable(dynamic).filter(_ -> runsUnknownText(statement)));
  }

  private static boolean runsUnknownText(String statement) {
    Tokens sql = Tokens.of(statement);
    return sql.is(0, "do")
        ? ChangedCode.usedBy(statement, Set.of(ChangeReach.EXECUTE)).isPresent()
        : sql.isAny(0, Set.of("fetch", "move")) && !sql.has("for");
  }
}
