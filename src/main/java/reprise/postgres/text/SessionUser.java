package reprise.postgres.text;

import java.util.Optional;
import java.util.Set;
import reprise.sqltext.Token;

/**
 * A command that changes the session's user.
 *
 * @param name empty for the one who logged in
 */
public record SessionUser(Optional<String> name, boolean local) {
  static final String SETTING = "session_authorization";

  public static boolean isResetBy(Tokens command) {
    return of(command).filter(it -> it.name.isEmpty()).isPresent();
  }

  static Optional<SessionUser> of(Tokens command) {
    boolean scoped =
        command.is(1, "local") || (command.is(1, "session") && !command.is(2, "authorization"));
    int at = scoped ? 2 : 1;
    boolean inWords = command.is(at, "session", "authorization");
    if (!command.isAny(0, Set.of("set", "reset"))
        || !(inWords || command.name(at).equalsIgnoreCase(SETTING))) {
      return Optional.empty();
    }
    int value = at + 2;
    return Optional.of(
        new SessionUser(
            command.is(0, "reset") || command.is(value, "default")
                ? Optional.empty()
                : Optional.of(
                    command.is(value, Token.Kind.STRING)
                        ? command.string(value)
                        : command.name(value)),
            command.is(1, "local")));
  }

  /** Whether the token calls the server's function that can do the same, by any setting's name. */
  static boolean mayBeSetAt(Tokens sql, int index) {
    boolean namesAnother =
        sql.is(index + 3, ",")
            && !sql.string(index + 2).isEmpty()
            && !sql.string(index + 2).equalsIgnoreCase(SETTING);
    return sql.name(index).equals("set_config") && !namesAnother;
  }
}
