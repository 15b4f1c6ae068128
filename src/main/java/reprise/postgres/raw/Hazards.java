package reprise.postgres.raw;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import reprise.postgres.sql.text.GivenCommands;
import reprise.postgres.sql.text.Tokens;
import reprise.sqltext.Token;

/**
 * What gateways must know of the catalog so that their probes do no harm.
 *
 * @param stateful the names that may lead to a lasting change of a session's state
 * @param rereading those that may lead to a change of {@link #READING_SETTINGS}
 * @param answering the tables and views whose rules may add a query's rows to a write
 * @param exposing the names that may lead to a catalog which holds passwords.
 * @param passwords those for other servers, with a character for each byte. They are never stored.
 * @param users for each table, view and routine, those whose code names it
 * @param deallocatesUnnamed whether a statement may reach one of {@link Hints#deallocating} without
 *     naming it, as through a trigger
 * @param pooled whether a pooler stands between the gateways and the server
 * @param planned what {@link #PLANNED} gave, or 0 if not every user may ask that
 * @param committing the same for {@link #COMMITTING}
 * @param custom a digest of the value that a new session has of each custom setting that code names
 */
public record Hazards(
    Set<String> stateful,
    Set<String> rereading,
    Quoting quoting,
    Sequences sequences,
    Set<String> answering,
    Map<String, Exposure> exposing,
    Set<String> passwords,
    Map<String, Set<String>> users,
    boolean deallocatesUnnamed,
    boolean pooled,
    long planned,
    long committing,
    Map<String, String> custom) {
  /**
   * No sequence has this OID. Among a statement's draws, it says that the {@link
   * Sequences#namesakes} which are left out gave nothing.
   */
  public static final long NO_NAMESAKE = 0;

  /** The settings by which a server reads a query's text. */
  public static final Pattern READING_SETTINGS =
      Pattern.compile(
          "(?i)\\b(client_encoding|standard_conforming_strings|backslash_quote"
              + "|set\\s+((local|session)\\s+)?names(?=\\s*(e?'|\\$|default\\b|;|$)))\\b");

  /** In code, these may read a sequence with no draw, or make its session forget one. */
  private static final Pattern UNSETTLES =
      Pattern.compile("(?i)\\b(alter|discard|setval|restart|last_value|is_called|log_cnt)\\b");

  /**
   * A checksum of what the planner reads with no lock: which tables have which heirs, and code. The
   * newest table stands for heirs that came and left since the last look.
   */
  public static final String PLANNED =
      checksum(
          """
          SELECT xmin FROM pg_catalog.pg_inherits WHERE inhrelid OPERATOR(pg_catalog.>=) '16384'
          UNION ALL (SELECT xmin FROM pg_catalog.pg_class
            WHERE relkind OPERATOR(pg_catalog.=) 'r' AND relpersistence OPERATOR(pg_catalog.<>) 't'
            ORDER BY oid DESC LIMIT 1)
          UNION ALL SELECT xmin FROM pg_catalog.pg_proc WHERE oid OPERATOR(pg_catalog.>=) '16384'
          """);

  /** A checksum of the procedures that may commit, themselves or in one that they call. */
  public static final String COMMITTING =
      checksum(
          """
          SELECT xmin FROM pg_catalog.pg_proc
          WHERE oid OPERATOR(pg_catalog.>=) '16384' AND prokind OPERATOR(pg_catalog.=) 'p'
            AND (probin IS NOT NULL OR prosrc OPERATOR(pg_catalog.~*) 'commit|rollback|[[:<:]]call[[:>:]]')
          """);

  /**
   * The relations whose own rules add a query's rows to a write. It reads the stored trees, since
   * printing a rule would lock its table.
   */
  public static final String RULES_THAT_ANSWER =
      """
      SELECT ev_class FROM pg_catalog.pg_rewrite
      WHERE oid OPERATOR(pg_catalog.>=) '16384' AND ev_type OPERATOR(pg_catalog.<>) '1'
        AND ev_action::pg_catalog.text OPERATOR(pg_catalog.~) '(^[(]|[}] )[{]QUERY :commandType 1 '
      """;

  /** The names for {@link #answering}, in UTF-8. */
  public static final String ANSWERING =
      """
      WITH RECURSIVE answering AS (%s
        UNION
        SELECT r.ev_class FROM answering a
          JOIN pg_catalog.pg_depend ON refobjid OPERATOR(pg_catalog.=) a.ev_class
          JOIN pg_catalog.pg_rewrite r ON r.oid OPERATOR(pg_catalog.=) objid
            AND classid OPERATOR(pg_catalog.=) r.tableoid)
      SELECT pg_catalog.convert_to(relname::pg_catalog.text, 'UTF8') AS name
      FROM answering JOIN pg_catalog.pg_class ON oid OPERATOR(pg_catalog.=) ev_class
      """
          .formatted(RULES_THAT_ANSWER);

  /**
   * @param countable false if not every user may run the probes that count draws
   * @param unsettling the names that may lead to code which {@link #unsettles} a sequence
   * @param drawOnInsert the tables that reach sequences only through the defaults of these columns
   * @param serials by their table's name
   * @param namesakes by a name that many tables have, as in a schema for each tenant, the serial
   *     sequences that a write to one of those reaches only if they are that table's own
   * @param positions by their sequence's OID
   */
  public record Sequences(
      boolean countable,
      Set<String> unsettling,
      Map<String, List<Drawing>> drawOnInsert,
      Map<String, List<Serial>> serials,
      Map<String, Set<Long>> namesakes,
      Map<Long, Position> positions) {}

  /**
   * What reads its session's query, and so can tell a gateway's COMMIT from its client's write.
   *
   * @param readers the names that may lead to such code
   * @param defers whether any trigger is deferrable
   * @param atCommit the tables whose writes may fire a deferred trigger that leads there, and the
   *     routines that may write to those
   */
  public record Quoting(Set<String> readers, boolean defers, Set<String> atCommit) {
    private static final Pattern READS =
        Pattern.compile("(?i)\\b(current_query|pg_stat_get_backend_activity)\\b");

    /** What a schema change may add. */
    public enum Piece {
      READER,
      DEFERRED_TRIGGER
    }

    public record Pieces(Set<Piece> all) {}

    /** Whether code itself may read it. Strings count, since they may be dynamic SQL. */
    public static boolean isIn(String code) {
      String lower = code.toLowerCase(Locale.ROOT);
      return READS.matcher(lower).find()
          || (lower.contains("pg_stat_activity") && lower.contains("query"));
    }
  }

  /** A column whose default may draw from a sequence. The first has position 1. */
  public record Drawing(String name, int position) {}

  /** A column whose default is one draw and nothing else, in a table with no rule. */
  public record Serial(long table, Drawing column, long sequence) {}

  /** {@code last} is {@code Long.MIN_VALUE} if the sequence has given no value. */
  public record Position(long last, long increment) {}

  /** Whether code may make {@code currval} fail behind it. Strings count if it runs dynamic SQL. */
  public static boolean unsettles(Tokens code) {
    boolean dynamic = code.has("execute");
    return GivenCommands.areRunBy(code)
        || code.list().stream()
            .filter(token -> dynamic || token.kind() != Token.Kind.STRING)
            .anyMatch(token -> UNSETTLES.matcher(token.text()).find());
  }

  private static String checksum(String versions) {
    return """
    SELECT (1 OPERATOR(pg_catalog.+) coalesce(pg_catalog.sum(xmin::pg_catalog.text::bigint), 0))::bigint
    FROM (%s) AS versions
    """
        .formatted(versions);
  }
}
