package reprise.postgres.replay.change;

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
 * Which changed code may shape a statement's result.
 *
 * @param names those of that code, and of all that may lead to it
 * @param dynamic one that SQL of unknown text may use, or null
 */
public record ResultReach(Set<String> names, @Nullable String dynamic) {
  private static final String KINDS = "routine|operator|rule|policy|row security|cast|text search";

  static ResultReach of(AsRestored restored) {
    List<String> changed =
        ChangeReach.changes(restored)
            .filter(ResultReach::shapes)
            .map(Definition::name)
            .sorted()
            .toList();
    if (changed.isEmpty()) {
      return new ResultReach(Set.of(), null);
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
