package reprise.postgres.gateway.probe;

import static java.util.stream.Collectors.toSet;

import java.util.EnumSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reprise.postgres.gateway.statement.PlainQuery;
import reprise.postgres.raw.Hazards;
import reprise.postgres.raw.SessionState;

/**
 * The text of each probe. It runs under the client's search path, so every name is qualified, and
 * {@link ProbeStatement} does that for each operator between spaces. Those then bind from left to
 * right.
 *
 * <p>It also runs under the client's planner settings. A plan with a step that those turn off seems
 * so costly that the server compiles it each time, so the frequent probes have no join.
 */
public enum ProbeQuery {
  PROCESS("SELECT pg_catalog.pg_backend_pid()::bigint"),
  PLANNED(Texts.withoutLocks(Hazards.PLANNED, "bigint")),
  /**
   * The names that a {@link PlainQuery} takes for built-in code, and that may now stand for more.
   */
  OVERLOADED(Texts.OVERLOADED),
  OVERLOADED_IN_A_BLOCK(Texts.withoutLocks(Texts.OVERLOADED, "pg_catalog.text")),
  ANSWER("FETCH " + Probes.ANSWER),
  COMMITTING(Hazards.COMMITTING),

  /** Its constant is the start of the transaction in which it was parsed. */
  SAME_TRANSACTION("SELECT 'now'::pg_catalog.timestamptz = pg_catalog.now()"),
  /** It locks each sequence of the table that the name stands for. */
  POSITIONS(
      """
      SELECT s::bigint, pg_catalog.pg_sequence_last_value(s)
      FROM ROWS FROM (pg_catalog.unnest($2::pg_catalog.oid[]),
        pg_catalog.unnest($3::pg_catalog.oid[])) AS serials (t, s)
      WHERE CASE WHEN t = pg_catalog.to_regclass($1)::pg_catalog.oid
        THEN pg_catalog.has_sequence_privilege(s, 'SELECT, USAGE') END
      """),
  /**
   * A session's count of a sequence's block reads goes up by one with each {@code nextval}, and
   * asking for it takes no lock. The last two parameters name settings that keep it and the file.
   */
  BEFORE_DRAW(
      """
      SELECT pg_catalog.clock_timestamp(), pg_catalog.current_setting('statement_timeout'),
        pg_catalog.current_setting('track_counts'),
        pg_catalog.set_config($2, pg_catalog.pg_stat_get_xact_blocks_fetched($1)::pg_catalog.text, true),
        pg_catalog.set_config($3, pg_catalog.pg_relation_filenode($1)::pg_catalog.text, true)
      """),
  /**
   * It looks only at a sequence that the statement has read, and so locked. {@code currval} would
   * fail if no read was a draw: the sequence was altered, was set back, or has run out.
   */
  AFTER_DRAW(
      """
      SELECT pg_catalog.current_setting('track_counts'), pg_catalog.pg_stat_get_xact_blocks_fetched($1),
        CASE WHEN pg_catalog.pg_stat_get_xact_blocks_fetched($1)::pg_catalog.text <> pg_catalog.current_setting($2, true)
          AND pg_catalog.pg_relation_filenode($1)::pg_catalog.text = pg_catalog.current_setting($3, true)
          AND pg_catalog.has_sequence_privilege($1, 'SELECT, USAGE')
        THEN CASE WHEN %1$s::numeric + %2$s.increment::numeric
            <@ pg_catalog.numrange(%2$s.minimum_value::numeric, %2$s.maximum_value::numeric, '[]')
          OR (%2$s.cycle_option AND %1$s IS NOT NULL)
        THEN pg_catalog.currval($1) END END
      """
          .formatted(
              "pg_catalog.pg_sequence_last_value($1)", "(pg_catalog.pg_sequence_parameters($1))")),
  /** These two do the same for many sequences. Their arrays cost as much as four such pairs. */
  BEFORE_DRAWS(
      """
      SELECT pg_catalog.clock_timestamp(), pg_catalog.current_setting('statement_timeout'),
        pg_catalog.set_config('reprise.reads', ARRAY(
          SELECT CASE WHEN pg_catalog.current_setting('track_counts') = 'on'
            THEN pg_catalog.pg_stat_get_xact_blocks_fetched(s) END
          FROM pg_catalog.unnest($1::pg_catalog.oid[]) AS s)::pg_catalog.text, true) IS NULL,
        pg_catalog.set_config('reprise.files', ARRAY(SELECT pg_catalog.pg_relation_filenode(s)
          FROM pg_catalog.unnest($1::pg_catalog.oid[]) AS s)::pg_catalog.text, true) IS NULL
      """),
  AFTER_DRAWS(
      """
      SELECT n, CASE WHEN n > 0 AND file = pg_catalog.pg_relation_filenode(s)
          AND pg_catalog.has_sequence_privilege(s, 'SELECT, USAGE')
        THEN (SELECT CASE WHEN (cycle_option AND last IS NOT NULL)
              OR (last::numeric + increment::numeric >= minimum_value::numeric
                AND last::numeric + increment::numeric <= maximum_value::numeric)
            THEN pg_catalog.currval(s) END
          FROM ROWS FROM (pg_catalog.pg_sequence_parameters(s), pg_catalog.pg_sequence_last_value(s))
            AS p (first, minimum_value, maximum_value, increment, cycle_option, cache, type, last)) END
      FROM (SELECT s, file, CASE WHEN pg_catalog.current_setting('track_counts') = 'on'
          THEN pg_catalog.pg_stat_get_xact_blocks_fetched(s) - reads END AS n
        FROM ROWS FROM (pg_catalog.unnest($1::pg_catalog.oid[]),
          pg_catalog.unnest(%s::bigint[]), pg_catalog.unnest(%s::pg_catalog.oid[]))
          AS noted (s, reads, file)
        WHERE s IS NOT NULL) AS drawn
      """
          .formatted(Texts.noted("reads"), Texts.noted("files"))),
  BEGIN("BEGIN"),
  COMMIT("COMMIT"),
  /** Under a session's own default, a question could wait for a safe snapshot. */
  READ_COMMITTED("SET transaction_isolation TO 'read committed'"),
  /** For the rest of such a transaction. {@link #STATE} leaves this setting out. */
  NO_JIT("SELECT pg_catalog.set_config('jit_expressions', 'off', true)"),
  /** SHOW takes no snapshot. */
  CHECK_INTERVAL("SHOW client_connection_check_interval"),
  /**
   * A session keeps the defaults that it logged in with, so it is asked for those that have been
   * given, changed or reset since. Amounts have too many spellings, and alter no result. An
   * extension's settings are no custom ones, and may be closed to the user.
   */
  STATE(
      Texts.STATE
          .replace("OLDER_CUSTOM", "")
          .replace(
              "UNKNOWN_DEFAULTS",
              "UNION ALL SELECT '%s' OPERATOR(pg_catalog.||) key FROM custom WHERE %s"
                  .formatted(SessionState.DEFAULT_OF, Texts.MAY_BE_SET))),
  /**
   * The same, where every user may call {@code set_config}. Only a reset shows the default of a
   * custom setting, so one that may have been set is reset and put back, within the transaction.
   */
  STATE_WITH_CUSTOM_DEFAULTS(
      Texts.STATE
          .replace("UNKNOWN_DEFAULTS", "")
          .replace(
              "OLDER_CUSTOM",
              """
              UNION ALL SELECT key, first FROM (
                SELECT key, given, (ARRAY[pg_catalog.set_config(key, NULL, true),
                  pg_catalog.set_config(key, value, true)])[1] AS first
                FROM custom WHERE %s) AS reset
              WHERE first <> coalesce(given, '')
              """
                  .formatted(Texts.MAY_BE_SET)));

  private static final Pattern FUNCTION = Pattern.compile("pg_catalog\\.(\\w+)\\(");

  @SuppressWarnings("ImmutableEnumChecker")
  final ProbeStatement statement;

  ProbeQuery(String text) {
    statement = new ProbeStatement("reprise_" + ordinal(), text);
  }

  /**
   * The functions that run inside clients' transactions.
   *
   * @param ofDraws those for counting draws, or else those of the other probes
   */
  public static Set<String> functions(boolean ofDraws) {
    Stream<ProbeStatement> probes =
        ofDraws
            ? range(POSITIONS, AFTER_DRAWS)
            : Stream.concat(
                range(PROCESS, SAME_TRANSACTION),
                Stream.of(SnapshotProbe.of(SnapshotProbe.ALL, 1)));
    return probes
        .flatMap(probe -> FUNCTION.matcher(probe.text()).results())
        .map(match -> match.group(1))
        .collect(toSet());
  }

  private static Stream<ProbeStatement> range(ProbeQuery first, ProbeQuery last) {
    return EnumSet.range(first, last).stream().map(query -> query.statement);
  }

  private static final class Texts {
    static final String MAY_BE_SET = "value IS NOT NULL AND (named OR value <> given)";

    static final String STATE =
        """
        WITH today AS (
          SELECT DISTINCT ON (1) pg_catalog.lower(pg_catalog.split_part(item, '=', 1)) AS key,
            pg_catalog.substring(item, '=(.*)') AS given
          FROM pg_catalog.pg_db_role_setting, pg_catalog.unnest(setconfig) AS item
          WHERE (setrole = '0' OR setrole = pg_catalog.to_regrole(
              pg_catalog.quote_ident(session_user))::pg_catalog.oid)
            AND (setdatabase = '0' OR setdatabase = (SELECT oid FROM pg_catalog.pg_database
              WHERE datname = pg_catalog.current_database()))
          ORDER BY 1, setrole DESC, setdatabase DESC
        ), listed AS (
          SELECT name, source, reset_val, (context = 'user' OR name = ANY (
              '{session_replication_role,lo_compat_privileges,plpgsql.variable_conflict}')) AND CASE
            WHEN source = ANY ('{client,override}') THEN false
            WHEN source <> ALL ('{global,database,user,database user,session}') THEN given IS NOT NULL
            WHEN given IS NULL THEN source <> 'session'
            WHEN vartype = 'bool' THEN given::boolean <> reset_val::boolean
            WHEN name = 'DateStyle' THEN pg_catalog.strpos(pg_catalog.lower(reset_val),
              pg_catalog.lower(given)) = 0
            ELSE unit IS NULL AND pg_catalog.lower(given) <> pg_catalog.lower(reset_val) END AS older
          FROM pg_catalog.pg_settings LEFT JOIN today ON key = pg_catalog.lower(name)
          WHERE name !~~ 'transaction%' AND name <> 'jit_expressions'
        ), asked AS (
          SELECT pg_catalog.unnest(pg_catalog.string_to_array($1, ',')) AS name, true AS own
          UNION ALL SELECT pg_catalog.unnest(pg_catalog.string_to_array($3, ',')), false
        ), custom AS MATERIALIZED (
          SELECT key, given, named, pg_catalog.current_setting(key, true) AS value
          FROM (SELECT key, pg_catalog.max(given) AS given, pg_catalog.bool_or(named) AS named FROM (
              SELECT key, given, false AS named FROM today
              UNION ALL SELECT pg_catalog.lower(name), NULL, true FROM asked) AS keys
            GROUP BY key) AS once
          WHERE pg_catalog.strpos(key, '.') > 0
            AND pg_catalog.split_part(key, '.', 1) <> ALL (
              SELECT pg_catalog.lower(pg_catalog.split_part(name, '.', 1)) FROM listed
              UNION ALL SELECT extname::pg_catalog.text FROM pg_catalog.pg_extension))
        SELECT pg_catalog.convert_to(pg_catalog.json_build_object(
          'settings', (SELECT coalesce(pg_catalog.json_object_agg(name, value), '{}') FROM (
            SELECT name, pg_catalog.current_setting(name, true) AS value FROM (
              SELECT name FROM listed WHERE source = 'session'
              UNION ALL SELECT key FROM custom WHERE value <> given
              UNION ALL SELECT name FROM asked WHERE own
                OR pg_catalog.lower(name) <> ALL (SELECT key FROM custom WHERE value = given)) AS names
            ) AS known WHERE value IS NOT NULL),
          'defaults', (SELECT coalesce(pg_catalog.json_object_agg(name, reset_val), '{}')
            FROM (SELECT name, reset_val FROM listed WHERE older AND reset_val IS NOT NULL
              OLDER_CUSTOM) AS logged_in_with),
          'unset', ARRAY(SELECT key FROM custom WHERE value IS NULL AND given IS NOT NULL
            UNKNOWN_DEFAULTS),
          'prepared', (SELECT coalesce(pg_catalog.json_object_agg(statement, names), '{}') FROM (
            SELECT statement, pg_catalog.array_agg(name) AS names
            FROM pg_catalog.pg_prepared_statements WHERE from_sql GROUP BY statement) AS queries),
          'parameter_types', (SELECT coalesce(pg_catalog.json_object_agg(name,
              parameter_types::pg_catalog.oid[]::pg_catalog.int4[]), '{}')
            FROM pg_catalog.pg_prepared_statements WHERE NOT from_sql AND name ~ '^[ -~]+$'),
          'cursors', ARRAY(SELECT name FROM pg_catalog.pg_cursors WHERE is_holdable AND name ~ '^[ -~]{1,59}$'),
          'hidden', EXISTS (SELECT FROM pg_catalog.pg_cursors WHERE is_holdable AND NOT name ~ '^[ -~]{1,59}$')
            OR CASE WHEN $2 THEN EXISTS (SELECT FROM pg_catalog.pg_locks
              WHERE locktype = 'advisory' AND pid = pg_catalog.pg_backend_pid()) ELSE false END
            OR pg_catalog.pg_my_temp_schema() <> '0' AND EXISTS (SELECT FROM pg_catalog.pg_depend
              WHERE refclassid = 'pg_catalog.pg_namespace'::pg_catalog.regclass::pg_catalog.oid
                AND refobjid = pg_catalog.pg_my_temp_schema()))::pg_catalog.text, 'UTF8')
        """;

    static final String OVERLOADED =
        """
        SELECT pg_catalog.array_to_string(ARRAY(
          SELECT proname FROM pg_catalog.pg_proc WHERE proname = ANY ('{%s}') AND oid >= '16384'
          UNION ALL SELECT oprname FROM pg_catalog.pg_operator WHERE oid >= '16384'
            AND (SELECT provolatile FROM pg_catalog.pg_proc p
              WHERE p.oid = oprcode::pg_catalog.oid) = 'v'), ',')
        """
            .formatted(String.join(",", new TreeSet<>(PlainQuery.FUNCTIONS)));

    /**
     * Leaves a query's one value in a cursor. A subtransaction that fails gives the catalogs' locks
     * back, and outside a block only PL/pgSQL can begin one.
     */
    static String withoutLocks(String query, String type) {
      return """
      DO $$ DECLARE total %s; answer pg_catalog.refcursor := '%s'; BEGIN
        BEGIN %s INTO total; RAISE SQLSTATE 'RP000'; EXCEPTION WHEN SQLSTATE 'RP000' THEN END;
        OPEN answer FOR SELECT total;
      END $$
      """
          .formatted(type, Probes.ANSWER, query);
    }

    /** A commit or a RESET inside the statement empties it. */
    static String noted(String name) {
      return "(CASE WHEN %1$s <> '' THEN %1$s END)"
          .formatted("pg_catalog.current_setting('reprise." + name + "', true)");
    }
  }
}
