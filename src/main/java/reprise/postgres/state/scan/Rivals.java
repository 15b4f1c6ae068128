package reprise.postgres.state.scan;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import reprise.model.Failure;
import reprise.postgres.connection.Database;

/**
 * The users who lack a session's rights, and can put code in the way of its query of some
 * relations: the owners of those, of their schemas, and of all that planning them involves.
 */
public final class Rivals {
  /** A path of the schemas in which no such user can make anything. */
  public static final String CLOSED_SCHEMAS =
      """
      (SELECT string_agg(quote_ident(nspname), ', ') FROM (SELECT nspname FROM pg_namespace n
        WHERE nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'reprise')
          AND NOT EXISTS (SELECT FROM pg_roles r WHERE r.oid >= 16384
            AND has_schema_privilege(r.oid, n.oid, 'CREATE') AND NOT pg_has_role(r.oid, current_user, 'MEMBER'))
          AND pg_has_role(CASE pg_get_userbyid(nspowner) WHEN 'pg_database_owner'
            THEN (SELECT datdba FROM pg_database WHERE datname = current_database()) ELSE nspowner END, current_user, 'MEMBER')
        ORDER BY oid LIMIT 100) AS schemas)
      """;

  private static final String SCRIPT = Database.script(Rivals.class, "rivals.sql");

  private static final String EVENT_TRIGGERS =
      """
      SELECT evtenabled = 'A' OR (evtenabled = 'R') = (current_setting('session_replication_role') = 'replica'), evtenabled
      FROM pg_event_trigger WHERE starts_with(evtevent, 'ddl_command') AND evtenabled <> 'D'
      """;

  private static final String READ =
      """
      SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
      WHERE (relkind = 'S' OR relkind IN ('r', 'p', 'm') AND (? OR relpersistence = 'u'))
        AND (%s OR c.oid IN (SELECT unnest(extconfig) FROM pg_extension))
      """
          .formatted(ContentDigests.USERS_OWN);

  /** {@code runner} is a role that the session can have plan the query, or is empty. */
  private record Rival(long relation, String role, String runner) {}

  private final Database database;
  private final Stakes stakes;
  private final List<Rival> all = new ArrayList<>();

  /** They let code find tables by their bare names, with only closed schemas on the path. */
  private final List<String> views = new ArrayList<>();

  private final Optional<String> muting;

  /** {@code database} sees the present, and is in no transaction. */
  public Rivals(Database database, Stakes stakes, long[] relations) {
    this.database = database;
    this.stakes = stakes;
    for (List<String> row : database.rows(SCRIPT, relations)) {
      if (row.getFirst().equals("0")) {
        views.add("CREATE TEMP VIEW %s AS TABLE %s;".formatted(row.get(1), row.get(2)));
      } else {
        all.add(new Rival(Long.parseLong(row.get(0)), row.get(1), row.get(2)));
      }
    }
    muting = all.isEmpty() && views.isEmpty() ? Optional.empty() : muting(database);
  }

  /** Those of all that a capture reads. Unless {@code logged}, it leaves out what a clone has. */
  public static Rivals ofAll(Database database, Stakes stakes, boolean logged) {
    return new Rivals(
        database,
        stakes,
        database.column(READ, logged).stream().mapToLong(Long::parseLong).toArray());
  }

  public boolean exist() {
    return !all.isEmpty();
  }

  /**
   * One of them, or a role with no right to speak of, to run the queries. With none of them, the
   * session's own user does if it needs views.
   */
  public Optional<AsOwner> runner(Set<Integer> xids) {
    if (all.isEmpty()) {
      return muting.map(
          sql ->
              new AsOwner(
                  database.text("SELECT current_user"),
                  sql + ";" + String.join("", views),
                  CLOSED_SCHEMAS,
                  xids));
    }
    return muting.flatMap(
        sql ->
            all.stream()
                .filter(it -> !it.runner.isEmpty())
                .findFirst()
                .map(it -> new AsOwner(it.runner, sql, SearchPaths.EVERY_SCHEMA, xids)));
  }

  /** The relations whose query could give one of them a further right, each with that user. */
  public Map<Long, String> forbidden() {
    var found = new TreeMap<Long, String>();
    all.stream()
        .filter(it -> it.runner.isEmpty() || muting.isEmpty())
        .filter(it -> !stakes.gainOf(database, it.role).isEmpty())
        .forEach(it -> found.put(it.relation, it.role));
    return found;
  }

  public void requireNoneForbidden() {
    forbidden()
        .forEach(
            (relation, role) -> {
              throw Failure.refused(
                  ("reading %s could give code of %s the rights of production's URL, such as %s."
                          + " That URL cannot act as that user, since %s. Change that, or name a"
                          + " user in that URL who may only read, and start with --trust owners")
                      .formatted(
                          database.text("SELECT ?::bigint::oid::regclass", relation),
                          role,
                          stakes.gainOf(database, role),
                          muting.isEmpty()
                              ? "it cannot mute an event trigger, such as one that is enabled"
                                  + " ALWAYS"
                              : "it has neither that role nor pg_stat_scan_tables, or these lack"
                                  + " TEMP on the database or a right that the table's functions"
                                  + " need"));
            });
  }

  /** The command that keeps event triggers from firing in a transaction, if there is one. */
  private static Optional<String> muting(Database database) {
    List<List<String>> triggers = database.rows(EVENT_TRIGGERS);
    if (triggers.stream().noneMatch(it -> it.getFirst().startsWith("t"))) {
      return Optional.of("");
    }
    boolean ordinary = triggers.stream().allMatch(it -> it.getLast().equals("O"));
    if (!ordinary && database.number("SHOW server_version_num") < 170_000) {
      return Optional.empty();
    }
    String command =
        "SET LOCAL " + (ordinary ? "session_replication_role = replica" : "event_triggers = off");
    return Optional.of(command).filter(_ -> database.isSuperuser());
  }
}
