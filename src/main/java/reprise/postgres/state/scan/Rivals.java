package reprise.postgres.state.scan;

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

  private static final String CONTROLS_THE_SERVER =
      """
      SELECT FROM pg_roles WHERE pg_has_role(oid, 'MEMBER')
        AND (rolsuper OR rolname IN ('pg_execute_server_program', 'pg_write_server_files'))
      """;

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

  /**
   * {@code able} is true if the session can give that role a function, which can plan the query.
   */
  private record Rival(long relation, String role, boolean able) {}

  private final Database database;
  private final List<Rival> all;
  private final Optional<String> muting;

  /** {@code database} sees the present, and is in no transaction. */
  public Rivals(Database database, long[] relations) {
    this.database = database;
    all =
        database.rows(SCRIPT, relations).stream()
            .map(it -> new Rival(Long.parseLong(it.get(0)), it.get(1), it.get(2).equals("true")))
            .toList();
    muting = all.isEmpty() ? Optional.empty() : muting(database);
  }

  /** Those of all that a capture reads. Unless {@code logged}, it leaves out what a clone has. */
  public static Rivals ofAll(Database database, boolean logged) {
    return new Rivals(
        database, database.column(READ, logged).stream().mapToLong(Long::parseLong).toArray());
  }

  public boolean exist() {
    return !all.isEmpty();
  }

  /** One of them to run the queries, if the session can act as any. */
  public Optional<AsOwner> runner(Set<Integer> xids) {
    return muting.flatMap(
        sql ->
            all.stream()
                .filter(Rival::able)
                .findFirst()
                .map(it -> new AsOwner(it.role, sql, xids)));
  }

  /** The relations whose query could give one of them the whole server, each with that user. */
  public Map<Long, String> forbidden() {
    var found = new TreeMap<Long, String>();
    all.stream()
        .filter(it -> !it.able || muting.isEmpty())
        .forEach(it -> found.put(it.relation, it.role));
    return found.isEmpty() || database.rows(CONTROLS_THE_SERVER).isEmpty() ? Map.of() : found;
  }

  public void requireNoneForbidden() {
    forbidden()
        .forEach(
            (relation, role) -> {
              throw Failure.refused(
                  ("reading %s could give code of %s the rights of production's URL, which cannot"
                          + " act as that user, since %s. Change that, or name a user in that URL"
                          + " who may only read")
                      .formatted(
                          database.text("SELECT ?::bigint::oid::regclass", relation),
                          role,
                          muting.isEmpty()
                              ? "it cannot mute an event trigger, such as one that is enabled"
                                  + " ALWAYS"
                              : "it lacks that role, or the role lacks TEMP on the database or"
                                  + " USAGE on a schema that the table's functions call into"));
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
