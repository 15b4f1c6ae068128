package reprise.postgres.replay.execute;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.catalog.ChangedCode;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;
import reprise.postgres.state.base.RestoredCode;
import reprise.postgres.state.base.RestoredCode.Definition;

/**
 * Finds the statements that may make a table otherwise than by a CREATE TABLE of their own. Without
 * a superuser no event trigger guards that table, so a call behind the statement does.
 */
public final class TableMakers {
  static final String GUARD = "CALL reprise.guard_made()";

  private static final Pattern CREATES =
      Pattern.compile("(?i)\\bcreate\\s+(unlogged\\s+)?table\\b");

  private TableMakers() {}

  /**
   * The names of the code that may, and of all that may run it. The capture adds {@code routines}.
   */
  public static Set<String> in(RestoredCode restored, List<Catalog.Routine> routines) {
    var code =
        new RestoredCode(
            Stream.concat(
                    restored.only("routine|trigger|rule").all().stream(),
                    routines.stream()
                        .map(it -> new Definition("routine", it.name(), it.name(), it.body())))
                .toList());
    return code.withUsers(
        code.all().stream()
            .filter(it -> CREATES.matcher(it.text()).find())
            .map(Definition::name)
            .toList());
  }

  static boolean mayMake(String statement, Tokens sql, Set<String> makers) {
    return switch (Verb.of(sql)) {
      case QUERY -> ChangedCode.usedBy(statement, makers).isPresent();
      case DATA ->
          CREATES.matcher(statement).find() || ChangedCode.usedBy(statement, makers).isPresent();
      case SCHEMA ->
          sql.is(0, "select")
              || sql.is(0, "with")
              || (sql.is(0, "create", "schema") && sql.has("table"));
      default -> false;
    };
  }
}
