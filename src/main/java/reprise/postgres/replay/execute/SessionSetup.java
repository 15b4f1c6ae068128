package reprise.postgres.replay.execute;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.raw.SessionState;
import reprise.postgres.replay.change.DefaultSettings;
import reprise.postgres.sql.text.DatabaseName;
import reprise.postgres.sql.text.Repeatable;
import reprise.postgres.sql.text.SetCommand;
import reprise.postgres.sql.text.Tokens;
import reprise.sqltext.Lexer;

/** What makes a replay's connection look like the captured session. */
public final class SessionSetup {
  static final Duration LOCK_TIMEOUT = Duration.ofSeconds(3);

  /** For a try, which may meet a lock whose holder waits for it. */
  static final Duration BRIEF_LOCK_TIMEOUT = Duration.ofMillis(2);

  /**
   * Settings that a replay keeps for itself. Its sessions idle while they wait for others. None
   * waits for a lock unless a change has altered what is locked, and the timeout then turns a hang
   * into an error. {@link ClientTimeouts} keeps the client's. The server also ends a statement
   * whose gateway has died.
   */
  private static final Map<String, String> OWN_SETTINGS =
      Map.of(
          "lock_timeout",
          LOCK_TIMEOUT.toSeconds() + "s",
          "statement_timeout",
          "0",
          "idle_in_transaction_session_timeout",
          "0",
          "idle_session_timeout",
          "0",
          "transaction_timeout",
          "0",
          "client_connection_check_interval",
          "1s");

  private static final List<String> IDENTITY = List.of("session_authorization", "role");

  private SessionSetup() {}

  /** Those of the replay's own settings that a server takes, which depends on its platform too. */
  public static List<String> ownSettings(ServerUrl url) {
    var taken = new ArrayList<String>();
    try (var server = new Database(url)) {
      for (String name : server.column("SELECT name FROM pg_settings")) {
        if (OWN_SETTINGS.containsKey(name) && takes(server, name)) {
          taken.add(name);
        }
      }
    }
    return taken;
  }

  private static boolean takes(Database server, String name) {
    try {
      server.rows("SELECT set_config(?, ?, true)", name, OWN_SETTINGS.getOrDefault(name, ""));
      return true;
    } catch (Failure unsupported) {
      return false;
    }
  }

  /** The timeouts that the session would begin with on the test server. */
  static ClientTimeouts timeouts(SessionState state, ReplayAttempt.Ticket ticket) {
    var startup = new TreeMap<String, String>(String.CASE_INSENSITIVE_ORDER);
    startup.putAll(ticket.defaults().getOrDefault(state.user(), Map.of()));
    startup.putAll(state.askedFor());
    return new ClientTimeouts(startup, state.settings());
  }

  /**
   * What the client asked for comes before its user's defaults.
   *
   * @param given the settings that the login gets unasked
   */
  static Map<String, String> startup(
      SessionState state,
      ReplayAttempt.Ticket ticket,
      Map<String, String> given,
      boolean asyncCommit) {
    var startup = new TreeMap<String, String>(String.CASE_INSENSITIVE_ORDER);
    startup.putAll(ticket.defaults().getOrDefault(state.user(), Map.of()));
    startup.entrySet().removeIf(it -> it.getValue().equals(given.get(it.getKey())));
    state.options().keySet().forEach(startup::remove);
    startup.putAll(startupUnder(state, ticket));
    OWN_SETTINGS.keySet().forEach(startup::remove);
    ticket
        .settings()
        .forEach(name -> startup.put(name, Objects.requireNonNull(OWN_SETTINGS.get(name))));
    if (asyncCommit) {
      startup.put("synchronous_commit", "off");
    }
    startup.put("reprise.run", ticket.token());
    startup.put("reprise.login", state.user().isEmpty() ? ticket.user() : state.user());
    return startup;
  }

  /** A default that is under test takes the place of the one that the session logged in with. */
  private static Map<String, String> startupUnder(SessionState state, ReplayAttempt.Ticket ticket) {
    var startup = new LinkedHashMap<>(state.startup());
    Set<String> own = ticket.defaults().getOrDefault(state.user(), Map.of()).keySet();
    for (String name : state.older()) {
      boolean hasOwn = own.stream().anyMatch(name::equalsIgnoreCase);
      if (ticket.changes().stream().anyMatch(it -> it.changesDefault(name, state.user(), hasOwn))) {
        startup.remove(name);
      }
    }
    return startup;
  }

  /** The statements that bring a new connection to the session's state. */
  static List<String> statements(SessionState state, DatabaseName database) {
    String setter = database.setter();
    var statements = new ArrayList<String>();
    state.settings().keySet().stream()
        .filter(name -> !OWN_SETTINGS.containsKey(name) && !IDENTITY.contains(name))
        .forEach(
            name -> statements.add(set(setter, name, state.settings().getOrDefault(name, ""))));
    statements.addAll(login(state, setter));
    for (String name : IDENTITY) {
      String value = state.settings().getOrDefault(name, "none");
      // Becoming its user again would drop a default role.
      boolean asAtLogin = value.equals(state.user()) && !state.settings().containsKey("role");
      if (!value.equals("none") && !asAtLogin) {
        statements.add(set(setter, name, value));
      }
    }
    return statements;
  }

  /** The session's PREPAREs from before the start. */
  static List<String> prepares(SessionState state, DatabaseName database) {
    return state.prepared().stream()
        .flatMap(text -> Lexer.statements(text).stream())
        .filter(text -> Tokens.of(text).is(0, "prepare"))
        .distinct()
        .map(text -> Repeatable.rewrite(text, database))
        .toList();
  }

  /**
   * The statements that make the connection the captured user's. That drops the role which its
   * start-up or its defaults gave it. The start-up may have had a superuser's rights, so what it
   * set is set again with the user's.
   */
  static List<String> login(SessionState state, String setter) {
    if (state.user().isEmpty()) {
      return List.of();
    }
    var statements = new ArrayList<>(List.of(set(setter, "session_authorization", state.user())));
    state.options().keySet().stream()
        .filter(name -> !name.equalsIgnoreCase("role"))
        .forEach(name -> statements.add(setAgainIfRestricted(setter, name)));
    // A login fails if its client asks for a role that it lacks, and ignores such a default.
    boolean asked = state.options().containsKey("role") || state.startup().containsKey("role");
    statements.add("RESET ROLE");
    statements.add(
        """
        SELECT %s('role', CASE
          WHEN %s OR pg_catalog.pg_has_role(session_user, current_user, 'MEMBER')
          THEN pg_catalog.current_setting('role') ELSE 'none' END, false)
        """
            .formatted(setter, asked));
    return statements;
  }

  /** Whether a statement takes the connection back to the user who logged it in. */
  static boolean resetsUser(Tokens sql) {
    return sql.is(0, "discard", "all")
        || SetCommand.named(SetCommand.USER, sql).filter(SetCommand::resets).isPresent();
  }

  private static String setAgainIfRestricted(String setter, String name) {
    return "SELECT "
        + setter
        + "(name, setting, false) FROM pg_catalog.pg_settings"
        + " WHERE context = 'superuser' AND name = "
        + Database.literal(name);
  }

  /** A session that has only borrowed its user's role cannot become another user. */
  private static String set(String setter, String name, String value) {
    String command =
        "SELECT %s(%s, pg_catalog.convert_from(%s, 'UTF8'), false)"
            .formatted(setter, Database.literal(name), Database.literal(bytea(value)));
    return name.equals("session_authorization")
        ? command
            + " WHERE pg_catalog.current_setting('"
            + DefaultSettings.BORROWED
            + "', true) IS NULL"
        : command;
  }

  /** Text as its UTF-8 bytes, which no client encoding can change. */
  public static String bytea(String text) {
    return "\\x" + HexFormat.of().formatHex(text.getBytes(StandardCharsets.UTF_8));
  }
}
