package reprise.postgres.replay.profile;

import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import reprise.model.Hashes;
import reprise.postgres.connection.Database;
import reprise.postgres.replay.database.AsRestored;
import reprise.postgres.state.base.RestoredCode;
import reprise.postgres.state.describe.ServerSettings;
import reprise.run.Environment;

/** Reads what may make one run faster than another. */
public final class ServerEnvironment {
  /** It leaves out where a server's files are, and any text that may hold a secret. */
  private static final String TELLING =
      """
      name !~ '^(port|server_version.*|application_name|cluster_name|transaction_.*|recovery_target.*)$|_(file|director(y|ies))$'
        AND NOT (vartype = 'string' AND name ~ '_command$|conninfo|[.]')
      """;

  private static final String SETTINGS =
      "SELECT name, current_setting(name), source FROM pg_settings WHERE " + TELLING;

  private static final String OF_ROLES =
      """
      SELECT format('the setting %s of the role %s', name, rolname), substring(item, '=(.*)')
      FROM pg_db_role_setting JOIN pg_roles r ON r.oid = setrole LEFT JOIN pg_database d ON d.oid = setdatabase,
        unnest(setconfig) AS item JOIN pg_settings ON name = split_part(item, '=', 1)
      WHERE (setdatabase = 0 OR datname = current_database()) AND
      """
          + TELLING
          + " ORDER BY setdatabase";

  private ServerEnvironment() {}

  public static Environment of(AsRestored restored) {
    Database database = restored.database;
    var facts = new LinkedHashMap<String, String>();
    facts.put("the server", database.url().address().toString());
    facts.put("the version", database.text("SHOW server_version"));
    facts.putAll(
        database.pairs("SELECT 'the extension ' || extname, extversion FROM pg_extension"));
    facts.putAll(changes(restored));
    facts.putAll(database.pairs(OF_ROLES));
    return new Environment(facts, settings(database));
  }

  /** A hash tells one change from another, and shows none of its text. */
  private static Map<String, String> changes(AsRestored restored) {
    var changes = new TreeMap<String, String>();
    restored
        .replaced()
        .all()
        .forEach(it -> changes.put("the change to " + it.inWords(), "dropped"));
    for (RestoredCode.Definition it : restored.changed().all()) {
      String hash = HexFormat.of().toHexDigits((int) Hashes.of(it.text()));
      changes.compute(
          "the change to " + it.inWords(),
          (_, old) -> (old == null ? "made #" : "altered #") + hash);
    }
    return changes;
  }

  private static Map<String, String> settings(Database database) {
    Map<String, String> ofServer = ServerSettings.of(database.url());
    var settings = new TreeMap<String, String>();
    for (List<String> row : database.rows(SETTINGS)) {
      boolean own = row.get(2).matches("session|client");
      String value = own ? ofServer.get(row.getFirst()) : row.get(1);
      if (value != null) {
        settings.put(row.getFirst(), value);
      }
    }
    return settings;
  }
}
