package reprise.postgres.replay.execute;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import reprise.model.Done;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.Login;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.raw.SessionState;
import reprise.postgres.replay.change.DefaultSettings;
import reprise.postgres.replay.prepare.Fences;
import reprise.postgres.sql.text.Repeatable;
import reprise.postgres.sql.text.UnfencedCode;
import reprise.postgres.state.describe.ServerSettings;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/**
 * Logs a run's sessions in as their own users, so that the server keeps them within those users'
 * rights. One that the server does not let in so logs in as the test URL's user, and lowers itself.
 */
public final class Logins {
  /** The note of a run that has such a session. */
  public static final String LOWERED = "login-lowered";

  public static final String WARNING =
      "Some sessions could not log in as their own users, so their SQL could have taken the rights"
          + " of the test URL's user: see Logins in docs/reference/postgres-restore.md.";

  private static final String DEFAULTS =
      """
      SELECT split_part(item, '=', 1), substring(item, '=(.*)')
      FROM pg_db_role_setting LEFT JOIN pg_database d ON d.oid = setdatabase, unnest(setconfig) AS item
      WHERE (setrole = 0 OR pg_get_userbyid(setrole) = ?) AND (setdatabase = 0 OR datname = current_database())
      ORDER BY setrole, setdatabase
      """;

  /**
   * How the test server treats a user.
   *
   * @param hasAllRights whether the test URL's user has no rights that it lacks
   * @param given the settings that a login of its own gets
   * @param restricted the settings that only a superuser may be sure to set, and the prefixes of
   *     extensions' settings
   */
  private record Account(
      boolean hasAllRights, boolean mayLogIn, Map<String, String> given, Set<String> restricted) {}

  private final Env env;
  private final ServerUrl url;
  private final Login login;
  private final ReplayAttempt.Ticket ticket;
  private final Outages outages;
  private final SharedNotes notes;
  private final boolean asyncCommit;

  /** The users whom the server has turned down in this run, on any of the gateway's loops. */
  private final Set<String> refused;

  private final Map<String, CompletableFuture<Account>> accounts = new HashMap<>();
  private final Map<String, CompletableFuture<Done>> admitted = new HashMap<>();

  Logins(
      Env env,
      ServerUrl url,
      Login login,
      ReplayAttempt.Ticket ticket,
      Outages outages,
      SharedNotes notes,
      Set<String> refused,
      boolean asyncCommit) {
    this.refused = refused;
    this.env = env;
    this.url = url;
    this.login = login;
    this.ticket = ticket;
    this.outages = outages;
    this.notes = notes;
    this.asyncCommit = asyncCommit;
  }

  CompletableFuture<Login.Opened> open(SessionState state) {
    boolean unfenced =
        state.prepared().stream()
            .anyMatch(
                it ->
                    UnfencedCode.isIn(
                        Repeatable.rewrite(it, ticket.databaseName()), ticket.databaseName()));
    return (unfenced ? admitUnfenced(state) : Futures.done()).thenCompose(_ -> logIn(state));
  }

  /** Comes before the session is sent {@link UnfencedCode}. */
  CompletableFuture<Done> admitUnfenced(SessionState state) {
    String user = userOf(state);
    return user.isEmpty() || user.equals(url.user())
        ? Futures.done()
        : accountOf(user)
            .thenCompose(
                it -> it.hasAllRights ? Futures.done() : once("unfenced", Fences::admitUnfenced));
  }

  private CompletableFuture<Done> once(String key, Consumer<Database> admit) {
    return admitted.computeIfAbsent(
        key,
        _ ->
            env.offload(
                () -> {
                  try (var database = new Database(url.withDatabase(ticket.database()))) {
                    admit.accept(database);
                    return Done.DONE;
                  }
                }));
  }

  private String userOf(SessionState state) {
    return state.user().isEmpty() ? ticket.user() : state.user();
  }

  private CompletableFuture<Account> accountOf(String user) {
    return accounts.computeIfAbsent(
        user, _ -> outages.outlast(Outages.SERVER, () -> account(user)));
  }

  private CompletableFuture<Login.Opened> logIn(SessionState state) {
    String user = userOf(state);
    if (user.isEmpty() || user.equals(url.user())) {
      return asUrlsUser(state);
    }
    return accountOf(user)
        .thenCompose(
            account ->
                account.hasAllRights
                    ? asUrlsUser(state)
                    : asItself(user, account, state)
                        .thenCompose(
                            own ->
                                own.map(CompletableFuture::completedFuture)
                                    .orElseGet(() -> lowered(state))));
  }

  private CompletableFuture<Optional<Login.Opened>> asItself(
      String user, Account account, SessionState state) {
    if (!account.mayLogIn
        || state.settings().keySet().stream().anyMatch(account.restricted::contains)
        || !state.settings().getOrDefault("session_authorization", user).equals(user)) {
      return completedFuture(Optional.empty());
    }
    // The server gives a user defaults which that user may not ask for.
    Map<String, String> startup = SessionSetup.startup(state, ticket, account.given, asyncCommit);
    if (Stream.concat(startup.keySet().stream(), state.settings().keySet().stream())
        .anyMatch(it -> account.restricted.contains(it.substring(0, it.indexOf('.') + 1)))) {
      // Until its library is loaded, the server takes any such setting, and may drop it then.
      return completedFuture(Optional.empty());
    }
    return outages.outlast(Outages.SERVER, () -> login.openAs(user, ticket.database(), startup));
  }

  private CompletableFuture<Login.Opened> lowered(SessionState state) {
    return once(LOWERED, Fences::admitLowered)
        .thenCompose(_ -> outages.outlast(Outages.RECORDERS, () -> notes.add(LOWERED)))
        .thenCompose(_ -> asUrlsUser(state));
  }

  private CompletableFuture<Login.Opened> asUrlsUser(SessionState state) {
    Map<String, String> startup = SessionSetup.startup(state, ticket, Map.of(), asyncCommit);
    return outages.outlast(Outages.SERVER, () -> login.open(ticket.database(), startup));
  }

  /** One trial spares the server a failed login for each session. */
  private CompletableFuture<Account> account(String user) {
    return env.offload(() -> read(user))
        .thenCompose(
            it ->
                it.hasAllRights || !it.mayLogIn
                    ? completedFuture(it)
                    : accepts(user)
                        .thenApply(
                            accepted -> new Account(false, accepted, it.given, it.restricted)));
  }

  private CompletableFuture<Boolean> accepts(String user) {
    return refused.contains(user)
        ? completedFuture(false)
        : login
            .accepts(user, ticket.database())
            .thenApply(
                accepted -> {
                  if (!accepted) {
                    refused.add(user);
                  }
                  return accepted;
                });
  }

  private Account read(String user) {
    try (var database = new Database(url)) {
      var given = new TreeMap<String, String>(String.CASE_INSENSITIVE_ORDER);
      given.putAll(ServerSettings.of(url));
      database.rows(DEFAULTS, user).forEach(row -> given.put(row.get(0), row.get(1)));
      return new Account(
          !database.rows("SELECT FROM pg_roles WHERE rolname = ? AND rolsuper", user).isEmpty(),
          // The capture already has what such a trigger wrote on production.
          database.rows("SELECT FROM pg_event_trigger WHERE evtevent = 'login'").isEmpty(),
          given,
          Set.copyOf(
              database.column(
                  DefaultSettings.RESTRICTED + " UNION SELECT extname || '.' FROM pg_extension")));
    }
  }
}
