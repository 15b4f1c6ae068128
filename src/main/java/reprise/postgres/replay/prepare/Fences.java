package reprise.postgres.replay.prepare;

import java.util.Map;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.sql.text.DatabaseName;
import reprise.postgres.sql.text.Outside;
import reprise.postgres.sql.text.QueryRunners;
import reprise.postgres.sql.text.UnfencedCode;
import reprise.postgres.state.base.RestoredCode;

/**
 * The test database's functions that stop a request as it is about to act outside that database, or
 * to become the test URL's user. They get what the analysis of statements cannot foresee.
 */
public final class Fences {
  private static final String ASSERT_FAILURE = "P0004";

  /** Of an error that passes through Perl, only the message is left. */
  private static final String OF_PERL = "38000";

  private static final String CODE =
      "routine|operator|cast|type|column|default|check|trigger|rule|policy";
  private static final String UNFENCED =
      "code that cannot be checked, with which a session that could not log in as its own user"
          + " might take the rights of the test URL's user (see Logins in"
          + " docs/reference/postgres-restore.md, or restore with --trust logins)";

  /** The fences' messages, by their places in the script. */
  private static final Map<String, String> REFUSALS =
      Map.of(
          "{unfenced}", "has " + UNFENCED,
          "{acts outside}", "would act outside the test database",
          "{open piece}", "joins SQL from pieces that cannot be checked one by one",
          "{computes twice}", "has dynamic SQL that computes further SQL, which cannot be checked");

  /**
   * {@code --trust logins} lets such a run go on. It is off since the code could then take over the
   * test server, and is for captures whose users are all trusted: see
   * journal/sessions-log-in-as-themselves.md.
   */
  private static final String TRUSTS_LOGINS =
      "SELECT FROM reprise.production p WHERE to_jsonb(p)->>'trusts_logins' = 'true'";

  private Fences() {}

  static void install(Database database) {
    String script = Database.script(Fences.class, "fences.sql");
    for (Map.Entry<String, String> refusal : REFUSALS.entrySet()) {
      script = script.replace(refusal.getKey(), Database.literal(refusal.getValue()));
    }
    database.execute(
        script
            .replace("{outside}", Database.literal(Outside.asPattern()))
            .replace("{runners}", QueryRunners.builtIn())
            .replace("{other runners}", QueryRunners.ofExtensions()));
  }

  /** Notes {@link UnfencedCode} in the database, once that has its stand-ins. */
  static void survey(Database database, DatabaseName name) {
    if (RestoredCode.of(database).only(CODE).all().stream()
        .anyMatch(it -> UnfencedCode.isIn(it.text(), name))) {
      admitUnfenced(database);
    }
  }

  /** Fails if a session of the run has a login that is not its own. */
  public static void admitUnfenced(Database database) {
    raise(database, "reprise.unfenced", "reprise.lowered");
  }

  /** Fails if the run has code with which a session could go back to the test URL's login. */
  public static void admitLowered(Database database) {
    if (database.rows(TRUSTS_LOGINS).isEmpty()) {
      raise(database, "reprise.lowered", "reprise.unfenced");
    }
  }

  private static void raise(Database database, String flag, String rival) {
    database.execute("SET default_transaction_read_only = off");
    database.rows("SELECT setval(?::regclass, 1)", flag);
    if (!database.rows("SELECT FROM " + rival + " WHERE is_called").isEmpty()) {
      throw Failure.failed("the run has " + UNFENCED);
    }
  }

  /** Ends the run if one has stopped the request, since later requests need its other work. */
  public static void requireUntouched(long position, Map<Character, String> error) {
    if ((ASSERT_FAILURE.equals(error.get('C')) && "reprise".equals(error.get('s')))
        || (OF_PERL.equals(error.get('C'))
            && REFUSALS.values().stream().anyMatch(error.getOrDefault('M', "")::startsWith))) {
      throw Failure.failed(
          "request %d %s, so it was stopped. That was not known before it ran"
              .formatted(position, error.get('M')));
    }
  }
}
