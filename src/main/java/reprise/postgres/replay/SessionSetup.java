package reprise.postgres.replay;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import reprise.postgres.raw.SessionState;
import reprise.postgres.server.Database;
import reprise.postgres.text.Repeatable;
import reprise.postgres.text.Tokens;
import reprise.sqltext.Lexer;

/** What makes a replay's connection look like the captured session. */
public final class SessionSetup {
  /**
   * Settings that a replay keeps for itself. Its sessions idle while they wait for others. None
   * waits for a lock unless a regression has changed which rows are locked, and the timeout then
   * turns a hang into an error.
   */
  public static final Map<String, String> OWN_SETTINGS =
      Map.of(
          "lock_timeout", "3s",
          "idle_in_transaction_session_timeout", "0",
          "idle_session_timeout", "0",
          "transaction_timeout", "0");

  private static final List<String> IDENTITY = List.of("session_authorization", "role");

  private SessionSetup() {}

  /** {@code known} are those of the own settings that the server's version has. */
  static Map<String, String> startup(SessionState state, String run, List<String> known) {
    var startup = new TreeMap<>(state.startup());
    startup.keySet().removeAll(OWN_SETTINGS.keySet());
    known.forEach(name -> startup.put(name, Objects.requireNonNull(OWN_SETTINGS.get(name))));
    startup.put("reprise.run", run);
    return startup;
  }

  /** The statements that bring a new connection to the session's state. */
  static List<String> statements(SessionState state) {
    var statements = new ArrayList<String>();
    state.settings().keySet().stream()
        .filter(name -> !OWN_SETTINGS.containsKey(name) && !IDENTITY.contains(name))
        .forEach(name -> statements.add(set(name, state.settings().getOrDefault(name, ""))));
    statements.addAll(login(state));
    for (String name : IDENTITY) {
      String value = state.settings().getOrDefault(name, "none");
      if (!value.equals("none")) {
        statements.add(set(name, value));
      }
    }
    state.prepared().stream()
        .flatMap(text -> Lexer.statements(text).stream())
        .filter(text -> Tokens.of(text).is(0, "prepare"))
        .distinct()
        .forEach(text -> statements.add(Repeatable.rewrite(text)));
    return statements;
  }

  /** The statements that make the connection the captured user's. */
  static List<String> login(SessionState state) {
    return state.user().isEmpty() ? List.of() : List.of(set("session_authorization", state.user()));
  }

  /** Whether a statement takes the connection back to the user who logged it in. */
  static boolean resetsUser(Tokens sql) {
    return sql.is(0, "discard", "all")
        || sql.is(0, "reset", "session", "authorization")
        || (sql.is(0, "set") && sql.has("authorization", "default"));
  }

  private static String set(String name, String value) {
    return "SELECT pg_catalog.set_config(%s, %s, false)"
        .formatted(Database.literal(name), Database.literal(value));
  }
}
