package reprise.postgres.text;

import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import reprise.sqltext.Token;

/**
 * A SET or RESET of one setting.
 *
 * @param value in lower case and without quotes, or empty for the default
 */
public record SetCommand(String name, boolean local, Optional<String> value) {
  /** The name in RESET ALL, which DISCARD ALL includes. */
  public static final String ALL = "all";

  public static Optional<SetCommand> of(Tokens sql) {
    if (sql.is(0, "reset") || sql.is(0, "discard", ALL)) {
      return Optional.of(new SetCommand(lower(sql.name(1)), false, Optional.empty()));
    }
    if (!sql.is(0, "set")) {
      return Optional.empty();
    }
    int name = sql.isAny(1, Set.of("local", "session")) ? 2 : 1;
    if (!sql.isAny(name + 1, Set.of("=", "to"))) {
      return Optional.empty();
    }
    return Optional.of(
        new SetCommand(
            lower(sql.name(name)),
            sql.is(1, "local"),
            valueAt(sql, sql.is(name + 2, "+") ? name + 3 : name + 2).map(SetCommand::lower)));
  }

  /** Whether it is a SET SESSION AUTHORIZATION that names a user. */
  public static boolean becomesAnotherUser(Tokens sql) {
    return sql.is(0, "set")
        && (sql.has("session", "authorization") || sql.has("session_authorization"))
        && !sql.has("default");
  }

  /** Whether it is a SET ROLE, or calls the function that can do the same. */
  public static boolean maySetRole(Tokens sql) {
    return (sql.is(0, "set") && sql.slice(1, 3).has("role")) || sql.has("set_config", "(");
  }

  private static Optional<String> valueAt(Tokens sql, int index) {
    if (index >= sql.size() || sql.is(index, "default")) {
      return Optional.empty();
    }
    return Optional.of(
        sql.is(index, Token.Kind.STRING) ? sql.string(index) : sql.get(index).name());
  }

  private static String lower(String text) {
    return text.toLowerCase(Locale.ROOT);
  }
}
