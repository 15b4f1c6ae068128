package reprise.postgres.replay.prepare;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import reprise.capture.Uncertainty;
import reprise.capture.Uncertainty.Cause;
import reprise.postgres.connection.Database;
import reprise.postgres.state.base.RestoredCode;
import reprise.postgres.state.base.RestoredCode.Definition;
import reprise.postgres.state.describe.ServerSettings;

/**
 * What has happened to a test database during a run, and was not the run's doing.
 *
 * @param commits how many of someone else's have changed its rows or its schema, at least
 * @param notes sentences on those that changed the schema
 * @param doubt a fault or a change of the server that may explain a difference
 * @param ofServer such a change, in words. It may also have hidden one.
 */
public record Disturbances(
    long commits, List<String> notes, Optional<Uncertainty> doubt, Optional<String> ofServer) {
  private static final String DATABASE_SETTINGS =
      """
      SELECT ARRAY(SELECT setconfig::text FROM pg_db_role_setting LEFT JOIN pg_database d ON d.oid = setdatabase
        WHERE setrole = 0 AND (setdatabase = 0 OR datname = current_database()) ORDER BY 1)::text
      """;

  /**
   * It ends all that may be an earlier attempt's: nobody can see another session's token. A
   * successor has this session's name.
   */
  private static final String END_EARLIER_SESSIONS =
      """
      DO $$BEGIN
        FOR try IN 1..6000 LOOP
          PERFORM pg_stat_clear_snapshot();
          PERFORM pg_terminate_backend(pid) FROM pg_stat_activity JOIN pg_roles r ON r.oid = usesysid
          WHERE datname = current_database() AND backend_start > (TABLE reprise.first_attempt)
            AND backend_start < now() AND pid <> pg_backend_pid()
            AND application_name <> current_setting('application_name')
            AND pg_has_role(r.oid, 'USAGE') AND rolsuper <= current_setting('is_superuser')::bool;
          IF NOT FOUND THEN
            RETURN;
          END IF;
          PERFORM pg_sleep(0.01);
        END LOOP;
        RAISE 'a session of an earlier replay does not end: restore again';
      END$$
      """;

  /**
   * Begins to note them. Guarding a table waits for the writes that are under way, such as those
   * that an earlier run left behind. This session's own schema changes do not count.
   *
   * @return whether an earlier attempt's guards show that no other session has changed any row
   */
  public static boolean watch(Database database, String token) {
    database.muteEventTriggers();
    boolean calm =
        isWatched(database)
            && !database.rows("TABLE reprise.no_crash LIMIT 1").isEmpty()
            && database.rows("TABLE reprise.foreign_commands LIMIT 1").isEmpty();
    database.text("SELECT set_config('reprise.preparing', ?, false)", token);
    database.execute("BEGIN READ WRITE");
    database.execute(
        Database.script(Disturbances.class, "guards.sql")
            .replace("{token}", Database.literal(token)));
    // No session of an earlier attempt can begin after this.
    database.execute(
        "CREATE TABLE IF NOT EXISTS reprise.first_attempt AS SELECT clock_timestamp() AS began;"
            + " COMMENT ON SCHEMA reprise IS NULL; COMMIT; BEGIN READ WRITE");
    database
        .column(
            "SELECT format('CALL reprise.guard(%s)', c.oid) FROM pg_class c JOIN pg_namespace n"
                + " ON n.oid = relnamespace WHERE relkind IN ('r', 'p')"
                + " AND pg_has_role(relowner, 'USAGE') AND "
                + StandIns.OURS)
        .forEach(database::execute);
    calm &= database.rows("TABLE reprise.foreign_writes LIMIT 1").isEmpty();
    database.execute("TRUNCATE reprise.foreign_writes, reprise.foreign_commands; COMMIT");
    // No guard would stop them.
    if (!isWatched(database) || UnguardedTables.existIn(database)) {
      endEarlierSessions(database);
      return false;
    }
    return calm;
  }

  public static void endEarlierSessions(Database database) {
    database.execute(END_EARLIER_SESSIONS);
  }

  /** Keeps the definitions and settings with which the run begins. */
  public static void begin(Database database) {
    database.execute("TRUNCATE reprise.begun");
    state(database).storeIn(database, "reprise.begun");
    SettingEdits.marks(database).storeIn(database, "reprise.begun");
    new RestoredCode(LeftAlone.outlinesOf(database, isWatched(database)))
        .storeIn(database, "reprise.begun");
  }

  /** {@code changesSchema} tells whether the run's own requests may have. */
  public static Disturbances of(Database database, boolean changesSchema, LeftAlone leftAlone) {
    return read(database, changesSchema, kept -> leftAlone.changedIn(database, kept));
  }

  /** Only their {@link #commits}. */
  public static long commitsIn(Database database, boolean changesSchema) {
    return read(database, changesSchema, _ -> Optional.empty()).commits;
  }

  private static Disturbances read(
      Database database, boolean changesSchema, Function<RestoredCode, Optional<String>> unasked) {
    long writes = database.number("SELECT count(DISTINCT xmin::text) FROM reprise.foreign_writes");
    if (database.text("SELECT to_regclass('reprise.begun')").isEmpty()) {
      // An earlier release began the run.
      return new Disturbances(writes, List.of(), Optional.empty(), Optional.empty());
    }
    RestoredCode kept = RestoredCode.stored(database, "reprise.begun");
    RestoredCode begun = kept.only("(?!(%s|%s)$).*".formatted(LeftAlone.KIND, SettingEdits.KIND));
    RestoredCode now = state(database);
    List<Definition> gone = begun.without(now);
    List<String> changes =
        isWatched(database) || changesSchema
            ? database.column(
                "SELECT 'ran ' || min(tag) FROM reprise.foreign_commands GROUP BY xmin::text")
            : Stream.concat(gone.stream(), now.without(begun).stream())
                .filter(it -> !isOfServer(it))
                .limit(1)
                .map(it -> "changed " + it.inWords())
                .toList();
    // What is new among roles and rights turns nobody away.
    Optional<String> ofServer =
        gone.stream()
            .filter(Disturbances::isOfServer)
            .findFirst()
            .map(Definition::inWords)
            .or(() -> SettingEdits.since(kept, database))
            .map("someone changed %s during the replay: replay again"::formatted);
    return new Disturbances(
        writes + changes.size(),
        changes.stream().distinct().sorted().map("Someone else %s."::formatted).toList(),
        doubt(database, ofServer, () -> unasked.apply(kept))
            .map(it -> Uncertainty.whole(Cause.TEST_DISTURBED, it)),
        ofServer);
  }

  private static boolean isWatched(Database database) {
    return !database
        .rows("SELECT FROM pg_event_trigger WHERE evtname = 'reprise_commands'")
        .isEmpty();
  }

  private static Optional<String> doubt(
      Database database, Optional<String> ofServer, Supplier<Optional<String>> unasked) {
    if (database.number("SELECT count(*) FROM reprise.no_crash") == 0) {
      return Optional.of(
          "the test server crashed during the replay, which empties unlogged tables and may"
              + " lose commits: see its log, and replay again");
    }
    return ofServer.or(
        () ->
            unasked
                .get()
                .map(
                    ("%s changed during the replay and not on production, so someone else may"
                            + " have worked on the test database: replay again")
                        ::formatted));
  }

  /** No replayed request alters these, and no event trigger sees them. */
  private static boolean isOfServer(Definition it) {
    return it.kind().matches("role|setting") || it.id().startsWith("on the database ");
  }

  private static RestoredCode state(Database database) {
    var all = new ArrayList<>(RestoredCode.of(database).all());
    var settings = new TreeMap<>(ServerSettings.of(database.url()));
    settings.keySet().removeIf(ServerSettings::onlyTunes);
    settings.put("of the database", database.text(DATABASE_SETTINGS));
    settings.forEach((name, value) -> all.add(new Definition("setting", name, "", value)));
    return new RestoredCode(all);
  }
}
