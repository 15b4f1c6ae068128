package reprise.postgres.sql.text;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Names a routine in a session's temporary schema. Only that session's statements call it, and only
 * as {@code pg_temp.name}.
 *
 * @param inputs its parameters apart from the results, which tell it from others of that name
 */
public record TemporaryRoutine(String name, String inputs) {
  private static final Set<String> KINDS = Tokens.words("function procedure routine");

  public static Optional<TemporaryRoutine> definedBy(Tokens sql) {
    int kind = sql.is(1, "or", "replace") ? 3 : 1;
    if (!sql.is(0, "create") || !sql.isAny(kind, KINDS) || !sql.is(kind + 1, "pg_temp", ".")) {
      return Optional.empty();
    }
    String inputs =
        sql.inside(kind + 4).split(",").stream()
            .filter(it -> !it.is(0, "out"))
            .map(Tokens::canonical)
            .collect(Collectors.joining(","));
    return Optional.of(new TemporaryRoutine(sql.name(kind + 3), inputs));
  }

  /** Whether it drops such routines, and nothing else. */
  public static boolean areDroppedBy(Tokens sql) {
    return sql.is(0, "drop")
        && sql.isAny(1, KINDS)
        && !sql.has("cascade")
        && sql.from(sql.is(2, "if", "exists") ? 4 : 2).split(",").stream()
            .allMatch(it -> it.is(0, "pg_temp", "."));
  }

  /** The names of those that it may call itself. */
  public static Set<String> calledBy(Tokens sql) {
    var names = new HashSet<String>();
    for (int i = 0; i < sql.size(); i++) {
      if (sql.is(i, "pg_temp", ".") && sql.is(i + 3, "(")) {
        names.add(sql.name(i + 2));
      } else if (Repeatable.isBody(sql, i)) {
        names.addAll(calledBy(Tokens.of(sql.string(i))));
      }
    }
    return names;
  }
}
