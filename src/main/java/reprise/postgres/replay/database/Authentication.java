package reprise.postgres.replay.database;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import reprise.postgres.connection.Database;
import reprise.postgres.state.describe.DatabaseProperties;
import reprise.postgres.state.describe.LoginRule;
import reprise.postgres.state.describe.Role;

/**
 * Finds the changes to how clients authenticate. A capture holds no credentials, so a replay can
 * test none of them.
 */
public final class Authentication {
  /**
   * Each row has whom it concerns, or nobody for all, its name in words, and a hash. Builds differ
   * in their own defaults and in their files' comments, which matter only where they are in use.
   */
  private static final String OF_ANY_USER =
      """
      SELECT '' AS whose, 'the setting ' || name AS what, sha256(convert_to(CASE
        WHEN setting <> boot_val OR (name ~ '^ssl' AND current_setting('ssl')::boolean) THEN setting ELSE '' END, 'UTF8')) AS hash
      FROM pg_settings WHERE name ~ '^(ssl|krb_)' AND context <> 'internal'
      """;

  private static final String OF_A_SUPERUSER =
      """
      UNION ALL
      SELECT rolname, 'the password of ' || rolname, sha256(convert_to(coalesce(rolpassword, ''), 'UTF8'))
      FROM pg_authid WHERE rolname <> session_user
      UNION ALL
      SELECT '', 'pg_hba.conf', sha256(convert_to(ARRAY(
        SELECT (type, database, user_name, address, netmask, auth_method, options)::text
        FROM pg_hba_file_rules WHERE type <> 'local')::text, 'UTF8'))
      UNION ALL
      SELECT '', 'the file of ' || name, sha256(convert_to(regexp_replace(
        encode(coalesce(pg_read_binary_file(setting, 0, 1 << 24, true), ''), 'escape'),
        '^[[:blank:]]*(#.*)?(' || chr(10) || '|$)', '', 'gn'), 'UTF8'))
      FROM pg_settings WHERE name ~ '^(ident|ssl_(ca|cert|crl))_file$' AND setting <> ''
        AND (name = 'ident_file' OR current_setting('ssl')::boolean)
      """;

  private Authentication() {}

  /** Keeps how a restore found them. */
  static void keep(Database database) {
    database.execute("CREATE TABLE reprise.restored_authentication AS " + query(database));
  }

  /** In words. {@code users} are those whom the replay's sessions become. */
  public static List<String> changes(
      Database database, DatabaseProperties production, Set<String> users) {
    var changes =
        new ArrayList<>(
            database.column(
                ("SELECT what FROM reprise.restored_authentication old JOIN (%s) AS new USING"
                        + " (whose, what) WHERE old.hash <> new.hash AND (whose = '' OR whose = ANY"
                        + " (?)) ORDER BY 1")
                    .formatted(query(database)),
                (Object) users.toArray(String[]::new)));
    List<LoginRule> before = production.loginRules();
    if (before != null) {
      List<String> names =
          List.of(database.text("TABLE reprise.production"), database.url().database());
      for (List<LoginRule> after : LoginRule.all(database).stream().toList()) {
        List<LoginRule> fromHere = LoginRule.fromHere(database);
        for (Role user : production.accounts()) {
          // The logins of the URL's user are the replay's own.
          if (!users.contains(user.name()) || user.name().equals(database.url().user())) {
            continue;
          }
          List<LoginRule> old = rulesFor(user, before, names);
          List<LoginRule> now = rulesFor(user, after, names);
          if (asksMore(old, now)) {
            changes.add("the methods that pg_hba.conf has for " + user.name());
          } else if (singleOut(now)
              && (!singleOut(old)
                  || old.stream().anyMatch(it -> !it.isForAllUsers() && it.isLostIn(now)))
              && !admit(rulesFor(user, fromHere, names))) {
            changes.add("the addresses that pg_hba.conf has for " + user.name());
          }
        }
      }
    }
    return changes.isEmpty()
        ? List.of()
        : List.of(
            "a replay has no client's credentials, so it cannot judge these changes: "
                + String.join(", ", changes));
  }

  private static List<LoginRule> rulesFor(Role user, List<LoginRule> all, List<String> databases) {
    return all.stream().filter(it -> it.mayApply(user, databases)).toList();
  }

  private static boolean asksMore(List<LoginRule> before, List<LoginRule> after) {
    return after.isEmpty() || !after.stream().allMatch(it -> it.asksNoMoreThan(before));
  }

  /** The addresses of the rules for all users belong to a site, and rightly differ. */
  private static boolean singleOut(List<LoginRule> rules) {
    return !rules.stream().allMatch(LoginRule::isForAllUsers);
  }

  private static boolean admit(List<LoginRule> rules) {
    return rules.stream()
        .takeWhile(it -> !(it.rejects() && it.type().equals("host")))
        .anyMatch(it -> !it.rejects());
  }

  private static String query(Database database) {
    return OF_ANY_USER + (database.isSuperuser() ? OF_A_SUPERUSER : "");
  }
}
