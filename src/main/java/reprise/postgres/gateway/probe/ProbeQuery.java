package reprise.postgres.gateway.probe;

import static java.util.stream.Collectors.toSet;

import java.util.EnumSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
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
  PROCESS("SELECT pg_catalog.pg_backend_pid()::bigint, pg_catalog.clock_timestamp()"),
  PLANNED(Texts.withoutLocks(Hazards.PLANNED + " INTO total", "bigint")),
  ANSWER("FETCH " + Probes.ANSWER),
  COMMITTING(Hazards.COMMITTING),

  /** Gives the transaction an ID, if it has none. */
  ASSIGN_XID(
      "SELECT CASE WHEN NOT pg_catalog.pg_is_in_recovery() THEN pg_catalog.pg_current_xact_id()"
          + " END"),

  /** Its portal holds no snapshot, and ends with the transaction in which it was bound. */
  MARK(""),
  SAME_TRANSACTION(
      "SELECT EXISTS (SELECT FROM pg_catalog.pg_cursor() WHERE name = '%s')"
          .formatted(Probes.MARK)),

  /** It locks each sequence of the table that the name stands for. */
  POSITIONS(
      """
      SELECT s::bigint, pg_catalog.pg_sequence_last_value(s)
      FROM pg_catalog.unnest(%s) AS s WHERE pg_catalog.has_sequence_privilege(s, 'SELECT, USAGE')
      """
          .formatted(Texts.OF_THE_TABLE)),

  /**
   * A session's count of a sequence's block reads goes up by one with each {@code nextval}, and
   * asking for it takes no lock. The last two parameters name settings that keep it and the
   * {@linkplain Texts#standing standing}.
   */
  BEFORE_DRAW(
      """
      SELECT pg_catalog.clock_timestamp(), pg_catalog.current_setting('statement_timeout'),
        pg_catalog.current_setting('track_counts'),
        pg_catalog.set_config($2, pg_catalog.pg_stat_get_xact_blocks_fetched($1)::pg_catalog.text, true),
        pg_catalog.set_config($3, %s, true)
      """
          .formatted(Texts.standing("$1"))),
  /**
   * It looks only at a sequence that the statement has read, and so locked. {@code currval} would
   * fail if no read was a draw: the sequence was altered, was set back, or has run out.
   */
  AFTER_DRAW(
      """
      SELECT pg_catalog.current_setting('track_counts'), pg_catalog.pg_stat_get_xact_blocks_fetched($1),
        CASE WHEN %3$s
        THEN CASE WHEN %1$s::numeric + %2$s.increment::numeric
            <@ pg_catalog.numrange(%2$s.minimum_value::numeric, %2$s.maximum_value::numeric, '[]')
          OR (%2$s.cycle_option AND %1$s IS NOT NULL)
        THEN pg_catalog.currval($1) END END
      """
          .formatted(
              "pg_catalog.pg_sequence_last_value($1)",
              "(pg_catalog.pg_sequence_parameters($1))",
              Texts.MAY_HAVE_DRAWN)),
  /** These three do the same for many sequences. Their arrays cost as much as four such pairs. */
  PICK_DRAWS(
      """
      SELECT pg_catalog.set_config('reprise.sequences',
        pg_catalog.array_cat(%s, $3::pg_catalog.oid[])::pg_catalog.text, true) IS NULL
      """
          .formatted(Texts.OF_THE_TABLE)),
  BEFORE_DRAWS(
      """
      SELECT pg_catalog.clock_timestamp(), pg_catalog.current_setting('statement_timeout'),
        pg_catalog.set_config('reprise.reads', ARRAY(
          SELECT CASE WHEN pg_catalog.current_setting('track_counts') = 'on'
            THEN pg_catalog.pg_stat_get_xact_blocks_fetched(s) END
          FROM pg_catalog.unnest(%2$s::pg_catalog.oid[]) AS s)::pg_catalog.text, true) IS NULL,
        pg_catalog.set_config('reprise.files', ARRAY(SELECT %1$s
          FROM pg_catalog.unnest(%2$s::pg_catalog.oid[]) AS s)::pg_catalog.text, true) IS NULL
      """
          .formatted(Texts.standing("s"), Texts.noted("sequences"))),
  AFTER_DRAWS(
      """
      SELECT pg_catalog.array_to_string(ARRAY(SELECT pg_catalog.concat(s, ' ', n, ' ', CASE WHEN %s
        THEN (SELECT CASE WHEN (cycle_option AND last IS NOT NULL)
              OR (last::numeric + increment::numeric >= minimum_value::numeric
                AND last::numeric + increment::numeric <= maximum_value::numeric)
            THEN pg_catalog.currval(s) END
          FROM ROWS FROM (pg_catalog.pg_sequence_parameters(s), pg_catalog.pg_sequence_last_value(s))
            AS p (first, minimum_value, maximum_value, increment, cycle_option, cache, type, last)) END)
      FROM %s), E'\\n')
      """
          .formatted(Texts.MAY_BE_DRAWN, Texts.READS)),

  /**
   * Without {@link #TRY_DRAWS}, these two empty the standing of each sequence that may have no
   * {@code currval}: all but those of the table, and for many also those in $3.
   */
  SPARE_DRAW(
      """
      SELECT CASE WHEN $3::pg_catalog.oid <> ALL (%s) THEN pg_catalog.set_config($4, '', true) END
      """
          .formatted(Texts.OF_THE_TABLE)),
  SPARE_DRAWS(
      """
      SELECT pg_catalog.set_config('reprise.files', ARRAY(
        SELECT CASE WHEN s = ANY (pg_catalog.array_cat(%s, $3::pg_catalog.oid[])) THEN file END
        FROM ROWS FROM (pg_catalog.unnest(%s::pg_catalog.oid[]), pg_catalog.unnest(%s::pg_catalog.text[]))
          AS noted (s, file))::pg_catalog.text, true) IS NULL
      """
          .formatted(Texts.OF_THE_TABLE, Texts.noted("sequences"), Texts.noted("files"))),

  /**
   * These two list the sequences for {@link #TRY_DRAWS}, and name the setting of their standing.
   */
  LIST_DRAW(Texts.listing("SELECT $1::pg_catalog.oid WHERE " + Texts.MAY_HAVE_DRAWN, "$3")),
  LIST_DRAWS(
      Texts.listing(
          "SELECT s FROM %s WHERE %s".formatted(Texts.READS, Texts.MAY_BE_DRAWN),
          "'reprise.files'")),

  /**
   * Code can read a sequence in many ways that are no draw. If {@code currval} fails, this empties
   * the standing, so that the probe behind it does not ask.
   */
  TRY_DRAWS(
      """
      DO $$ BEGIN
        PERFORM pg_catalog.currval(s)
          FROM pg_catalog.unnest(pg_catalog.current_setting('reprise.tried')::pg_catalog.oid[]) AS s;
      EXCEPTION WHEN object_not_in_prerequisite_state THEN
        PERFORM pg_catalog.set_config(pg_catalog.current_setting('reprise.standing'), '', true);
      END $$
      """),

  /**
   * The names of {@link Hazards#ANSWERING} in hexadecimal, or null if the user may not see them.
   */
  ANSWERING(
      Texts.withoutLocks(
          """
          BEGIN
            total := '';
            IF EXISTS (%s) THEN
              total := (SELECT pg_catalog.string_agg(pg_catalog.encode(name, 'hex'), ',') FROM (%s) AS names);
            END IF;
          EXCEPTION WHEN insufficient_privilege THEN total := NULL;
          END
          """
              .formatted(Hazards.RULES_THAT_ANSWER, Hazards.ANSWERING),
          "pg_catalog.text")),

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
              """
              UNION ALL SELECT '%1$s' OPERATOR(pg_catalog.||) key FROM custom WHERE %2$s
              UNION ALL SELECT '%3$s' WHERE EXISTS (SELECT FROM custom WHERE %2$s)
                AND pg_catalog.has_function_privilege('2078'::pg_catalog.oid, 'EXECUTE')
              """
                  .formatted(SessionState.DEFAULT_OF, Texts.MAY_BE_SET, ProbeQuery.MAY_RESET))),
  /**
   * The same, where the session may call {@code set_config}. Only a reset shows the default of a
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

  /** Stands among the unknown defaults if the session may call set_config, whose OID is 2078. */
  public static final String MAY_RESET = "may reset";

  private static final Pattern FUNCTION = Pattern.compile("pg_catalog\\.(\\w+)\\(");

  @SuppressWarnings("ImmutableEnumChecker")
  final ProbeStatement statement;

  ProbeQuery(String text) {
    statement = new ProbeStatement(ProbeStatement.PREFIX + ordinal(), text);
  }

  /**
   * The functions that run inside clients' transactions.
   *
   * @param ofDraws those for counting draws, or else those of the other probes
   */
  public static Set<String> functions(boolean ofDraws) {
    Stream<ProbeStatement> probes =
        ofDraws
            ? range(POSITIONS, TRY_DRAWS)
            : Stream.concat(
                range(PROCESS, SAME_TRANSACTION), Stream.of(SnapshotProbe.of(SnapshotProbe.ALL)));
    return probes
        .flatMap(probe -> FUNCTION.matcher(probe.text()).results())
        .map(match -> match.group(1))
        .collect(toSet());
  }

  static Stream<ProbeStatement> range(ProbeQuery first, ProbeQuery last) {
    return EnumSet.range(first, last).stream().map(query -> query.statement);
  }

  static String standing(String sequence) {
    return Texts.standing(sequence);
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
        ), prepares AS (
          SELECT coalesce(pg_catalog.sum(pg_catalog.octet_length(statement)) > '16777216', false) AS too_large
          FROM (SELECT DISTINCT statement FROM pg_catalog.pg_prepared_statements WHERE from_sql) AS texts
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
              UNION ALL SELECT name FROM asked
                WHERE pg_catalog.lower(name) <> ALL (SELECT pg_catalog.lower(name) FROM listed) AND (own
                  OR pg_catalog.lower(name) <> ALL (SELECT key FROM custom WHERE value = given
                    UNION ALL SELECT 'role' WHERE pg_catalog.current_setting('role')
                      = coalesce((SELECT given FROM today WHERE key = 'role'), 'none')))) AS names
            ) AS known WHERE value IS NOT NULL),
          'defaults', (SELECT coalesce(pg_catalog.json_object_agg(name, reset_val), '{}')
            FROM (SELECT name, reset_val FROM listed WHERE older AND reset_val IS NOT NULL
              OLDER_CUSTOM) AS logged_in_with),
          'startup', (SELECT coalesce(pg_catalog.json_object_agg(name, reset_val), '{}') FROM listed WHERE source = 'client'),
          'resets', (SELECT coalesce(pg_catalog.json_object_agg(name, reset_val), '{}') FROM listed
            WHERE reset_val IS NOT NULL AND pg_catalog.lower(name) = ANY (pg_catalog.string_to_array($4, ','))),
          'unset', ARRAY(SELECT key FROM custom WHERE value IS NULL AND given IS NOT NULL
            UNKNOWN_DEFAULTS),
          'prepared', (SELECT coalesce(pg_catalog.json_object_agg(statement, names), '{}') FROM (
            SELECT statement, pg_catalog.array_agg(name) AS names
            FROM pg_catalog.pg_prepared_statements WHERE from_sql
              AND NOT (SELECT too_large FROM prepares) GROUP BY statement) AS queries),
          'parameter_types', (SELECT coalesce(pg_catalog.json_object_agg(
              pg_catalog.encode(pg_catalog.decode(pg_catalog.replace(name, pg_catalog.chr(92),
                pg_catalog.repeat(pg_catalog.chr(92), 2)), 'escape'), 'hex'),
              parameter_types::pg_catalog.oid[]::pg_catalog.int4[]), '{}')
            FROM pg_catalog.pg_prepared_statements WHERE NOT from_sql),
          'cursors', ARRAY(SELECT name FROM pg_catalog.pg_cursors WHERE is_holdable AND name ~ '^[ -~]{1,59}$'),
          'hidden', EXISTS (SELECT FROM pg_catalog.pg_cursors WHERE is_holdable AND NOT name ~ '^[ -~]{1,59}$')
            OR (SELECT too_large FROM prepares)
            OR CASE WHEN $2 THEN EXISTS (SELECT FROM pg_catalog.pg_locks
              WHERE locktype = 'advisory' AND pid = pg_catalog.pg_backend_pid()) ELSE false END
            OR pg_catalog.pg_my_temp_schema() <> '0' AND EXISTS (SELECT FROM pg_catalog.pg_depend
              WHERE refclassid = 'pg_catalog.pg_namespace'::pg_catalog.regclass::pg_catalog.oid
                AND refobjid = pg_catalog.pg_my_temp_schema()))::pg_catalog.text, 'UTF8')
        """;

    /** The sequences of table $1, from the {@code byTable} in $2. */
    static final String OF_THE_TABLE =
        """
        pg_catalog.string_to_array(pg_catalog.split_part(pg_catalog.split_part($2,
          pg_catalog.concat(',', pg_catalog.to_regclass($1)::pg_catalog.oid, ':'), 2), ',', 1), ' ')::pg_catalog.oid[]
        """;

    static final String MAY_HAVE_DRAWN =
        """
        pg_catalog.pg_stat_get_xact_blocks_fetched($1)::pg_catalog.text <> pg_catalog.current_setting($2, true)
          AND %s = pg_catalog.current_setting($3, true)
          AND pg_catalog.has_sequence_privilege($1, 'SELECT, USAGE')
        """
            .formatted(standing("$1"));

    /** The same for a row of {@link #READS}. */
    static final String MAY_BE_DRAWN =
        "n > 0 AND file = %s AND pg_catalog.has_sequence_privilege(s, 'SELECT, USAGE')"
            .formatted(standing("s"));

    static final String READS =
        """
        (SELECT s, file, CASE WHEN pg_catalog.current_setting('track_counts') = 'on'
            THEN pg_catalog.pg_stat_get_xact_blocks_fetched(s) - reads END AS n
          FROM ROWS FROM (pg_catalog.unnest(%s::pg_catalog.oid[]),
            pg_catalog.unnest(%s::bigint[]), pg_catalog.unnest(%s::pg_catalog.text[]))
            AS noted (s, reads, file)
          WHERE s IS NOT NULL) AS drawn
        """
            .formatted(noted("sequences"), noted("reads"), noted("files"));

    static String listing(String sequences, String standing) {
      return """
      SELECT pg_catalog.set_config('reprise.tried', ARRAY(%s)::pg_catalog.text, true),
        pg_catalog.set_config('reprise.standing', %s, true)
      """
          .formatted(sequences, standing);
    }

    /** A sequence's file and its count of scans. If either changes, some read was no draw. */
    static String standing(String sequence) {
      return "pg_catalog.concat(pg_catalog.pg_relation_filenode(%1$s), ':', pg_catalog.pg_stat_get_xact_numscans(%1$s))"
          .formatted(sequence);
    }

    /**
     * Leaves the {@code total} that a command sets in a cursor. A subtransaction that fails gives
     * the catalogs' locks back, and outside a block only PL/pgSQL can begin one.
     */
    static String withoutLocks(String command, String type) {
      return """
      DO $$ DECLARE total %s; answer pg_catalog.refcursor := '%s'; BEGIN
        BEGIN %s; RAISE SQLSTATE 'RP000'; EXCEPTION WHEN SQLSTATE 'RP000' THEN END;
        OPEN answer FOR SELECT total;
      END $$
      """
          .formatted(type, Probes.ANSWER, command);
    }

    /** A commit or a RESET inside the statement empties it. */
    static String noted(String name) {
      return "(CASE WHEN %1$s <> '' THEN %1$s END)"
          .formatted("pg_catalog.current_setting('reprise." + name + "', true)");
    }
  }
}
