package reprise.postgres.replay.prepare;

import java.util.List;
import java.util.Map;
import java.util.Set;
import reprise.postgres.connection.Database;
import reprise.postgres.replay.database.AsRestored;
import reprise.postgres.sql.text.AmendedCommands;
import reprise.postgres.sql.text.DatabaseName;
import reprise.postgres.sql.text.Repeatable;
import reprise.postgres.state.base.LiftedChecks;
import reprise.postgres.state.base.RestoredCode;
import reprise.postgres.state.describe.NameResolution;

/**
 * Makes a restored database's own code take clocks and generated values from the replay. It runs
 * just before a replay, so that it covers what the user changed after the restore.
 */
public final class StandIns {
  static final String OURS =
      "nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'reprise')";

  /** Gives a row in any database but the one that the session's attempt prepared. */
  public static final String UNPREPARED =
      "SELECT WHERE pg_catalog.obj_description(pg_catalog.to_regnamespace('reprise'),"
          + " 'pg_namespace') IS DISTINCT FROM pg_catalog.current_setting('reprise.run')";

  private static final String OWN_SET_CONFIG =
      "SELECT FROM pg_proc JOIN pg_namespace n ON n.oid = pronamespace"
          + " WHERE proname = 'set_config' AND pronargs >= 3 AND "
          + OURS;

  private static final String PUBLIC_SET_CONFIG =
      "SELECT WHERE has_function_privilege('public',"
          + " 'pg_catalog.set_config(text, text, boolean)', 'EXECUTE')";

  private static final String NOTE_IDENTITIES =
      """
      TRUNCATE reprise.identities;
      INSERT INTO reprise.identities SELECT DISTINCT refobjid::regclass FROM pg_depend
        JOIN pg_attrdef d ON classid = d.tableoid AND objid = d.oid JOIN pg_sequence ON seqrelid = refobjid
      WHERE pg_get_expr(adbin, adrelid) ~ 'reprise[.]nextval[(].*, true[)]';
      CALL reprise.define_identity_stand_in()
      """;

  /** PostgreSQL's pattern for an identifier. */
  private static final String WORD =
      "(?:\"[^\"]+\")+|(?:[a-zA-Z_]|[^\\x01-\\x7f])(?:[\\w$]|[^\\x01-\\x7f])*";

  private final Database database;
  private final DatabaseName name;
  private final NameResolution resolution;

  private StandIns(Database database) {
    this.database = database;
    name = nameOf(database);
    resolution = NameResolution.of(database);
  }

  public static DatabaseName nameOf(Database database) {
    String production = database.text("TABLE reprise.production");
    return new DatabaseName(
        production,
        database.url().database(),
        Set.copyOf(
            database.column(
                "SELECT relname FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace"
                    + " WHERE nspname = ?",
                production)),
        !database.isSuperuser(),
        !database.rows(OWN_SET_CONFIG).isEmpty(),
        database.rows(PUBLIC_SET_CONFIG).isEmpty());
  }

  /** The routines whose bare names a replay takes for those of the built-in ones. */
  public static List<String> namesakes(RestoredCode definitions) {
    return definitions.only("routine").all().stream()
        .map(RestoredCode.Definition::id)
        .filter(
            id ->
                id.matches(
                    "(.*\\.)?((now|(transaction|statement|clock)_timestamp)\\(\\)|nextval\\(regclass\\))"))
        .toList();
  }

  public static void install(
      Database database,
      AsRestored restored,
      ColumnDefaults defaults,
      ReplacedValues replaced,
      String token) {
    var standIns = new StandIns(database);
    database.muteEventTriggers();
    database.execute("BEGIN READ WRITE; SET LOCAL check_function_bodies = off");
    if (standIns.name.deniesSetConfig()) {
      database.execute(Database.script(StandIns.class, "assign.sql"));
    }
    database.execute(
        Database.script(StandIns.class, "stand-ins.sql")
            .replace("{setter}", standIns.name.setter()));
    Fences.install(database);
    defaults.install(standIns.resolution);
    Identities.convert(database, replaced, standIns.resolution);
    database.execute(NOTE_IDENTITIES);
    standIns.commands();
    standIns.domains();
    standIns.code();
    standIns.policies();
    standIns.triggers();
    LiftedChecks.rewrite(database, check -> Repeatable.rewrite(check, standIns.name));
    restored.noteStandIns();
    Fences.survey(database, standIns.name);
    database.execute("COMMENT ON SCHEMA reprise IS " + Database.literal(token));
    database.execute("ALTER SEQUENCE reprise.extra_draw RESTART; COMMIT");
  }

  private void commands() {
    String script = Database.script(StandIns.class, "commands.sql");
    for (Map.Entry<String, String> pattern : AmendedCommands.PATTERNS.entrySet()) {
      script = script.replace(pattern.getKey(), pattern.getValue());
    }
    database.execute(
        script
            .replace("{name}", "(?:{word})(?:\\s*[.]\\s*(?:{word}))*")
            .replace("{word}", WORD)
            .replace("{setter}", name.setter()));
  }

  /** For the columns that the replay makes. */
  private void domains() {
    rewrite(
        """
        SELECT t.oid, format('ALTER DOMAIN %s SET DEFAULT %s', t.oid::regtype, pg_get_expr(typdefaultbin, 0))
        FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace
        WHERE typtype = 'd' AND typdefaultbin IS NOT NULL AND pg_has_role(typowner, 'USAGE') AND
        """
            + OURS);
  }

  private void code() {
    rewrite(
        """
        SELECT p.oid, pg_get_functiondef(p.oid)
        FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
          JOIN pg_language l ON l.oid = prolang
        WHERE lanname IN ('sql', 'plpgsql', 'plperl') AND prokind IN ('f', 'p')
          AND pg_has_role(proowner, 'USAGE') AND
        """
            + OURS);
    rewrite(
        """
        SELECT c.oid, format('CREATE OR REPLACE VIEW %s %s AS %s', c.oid::regclass,
          'WITH (' || array_to_string(reloptions, ',') || ')', pg_get_viewdef(c.oid))
        FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind = 'v' AND
        """
            + OURS);
  }

  private void policies() {
    rewrite(
        """
        SELECT oid, format('ALTER POLICY %I ON %s %s %s', polname, polrelid::regclass,
          'USING (' || pg_get_expr(polqual, polrelid) || ')',
          'WITH CHECK (' || pg_get_expr(polwithcheck, polrelid) || ')')
        FROM pg_policy
        """);
  }

  private void triggers() {
    rewrite(
        """
        SELECT g.oid, format('DROP TRIGGER %I ON %s; %s', tgname, tgrelid::regclass, pg_get_triggerdef(g.oid))
          || (SELECT string_agg(format('; ALTER TABLE %s %s TRIGGER %I', part.tgrelid::regclass,
                CASE part.tgenabled WHEN 'D' THEN 'DISABLE' WHEN 'R' THEN 'ENABLE REPLICA'
                  WHEN 'A' THEN 'ENABLE ALWAYS' ELSE 'ENABLE' END, part.tgname), '' ORDER BY level)
              FROM (SELECT g.tgrelid, 0 UNION SELECT relid, level FROM pg_partition_tree(g.tgrelid))
                AS tree (relid, level),
                -- OFFSET keeps the planner from reading all triggers for each.
                LATERAL (SELECT * FROM pg_trigger WHERE tgrelid = relid AND tgname = g.tgname OFFSET 0) AS part)
        FROM pg_trigger g WHERE tgqual IS NOT NULL AND tgparentid = 0
        """);
  }

  /** Runs those of a query's definitions, each behind its OID, that need a stand-in. */
  private void rewrite(String query) {
    for (List<String> row : database.rows(query)) {
      String definition = row.getLast();
      String rewritten = Repeatable.rewrite(definition, name);
      if (!rewritten.equals(definition)) {
        resolution.defining(Long.parseLong(row.getFirst()), rewritten).forEach(database::execute);
      }
    }
  }
}
