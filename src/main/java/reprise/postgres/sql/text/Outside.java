package reprise.postgres.sql.text;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import reprise.sqltext.EscapedQuotes;
import reprise.sqltext.Token;

/**
 * Finds code that acts outside its database: on the server, its files or another server. A replay
 * runs none of it, so a capture needs none of its values, which may be passwords.
 */
public final class Outside {
  /**
   * The languages that cannot reach files or the network and whose SQL passes a replay's fence, and
   * those of compiled extensions.
   */
  public static final Set<String> SAFE_LANGUAGES = Tokens.words("c internal sql plpgsql plperl");

  /** The functions of dblink, and those of http and pg_net that send a request. */
  public static final Pattern REMOTE_ROUTINES =
      Pattern.compile("dblink(_.*)?|http(_(get|post|put|patch|delete|head))?");

  private static final Pattern SERVER_ROUTINES =
      Pattern.compile(
          "lo_(export|import)|pg_((terminate|cancel)_backend|reload_conf|rotate_logfile|promote"
              + "|switch_wal|create_restore_point|(start|stop)_backup|backup_(start|stop)"
              + "|wal_replay_(pause|resume)|.*_replication_slots?|replication_(slot|origin)_.*"
              + "|logical_(slot_.*|emit_message)|log_(backend_memory_contexts|standby_snapshot)"
              + "|stat_(statements_)?reset.*|file_(write|sync|rename|unlink))");
  private static final Set<String> CHANGES = Tokens.words("create alter drop");
  private static final Set<String> SERVER_OBJECTS =
      Tokens.words("database tablespace role user group system subscription server");
  private static final Set<String> SHARED_TARGETS =
      Tokens.words("database tablespace role parameter subscription");
  private static final Set<String> AFTER_TARGET = Tokens.words("to from , .");
  private static final Set<String> SHARED_CATALOGS =
      Tokens.words(
          "pg_database pg_tablespace pg_authid pg_auth_members pg_db_role_setting pg_parameter_acl"
              + " pg_shdepend pg_shdescription pg_shseclabel pg_subscription"
              + " pg_replication_origin");
  private static final Set<String> STREAMS = Tokens.words("stdin stdout");

  /** No routine can run this from PostgreSQL 14 on, and the fence of dynamic SQL stops it too. */
  private static final Pattern NEVER_IN_CODE =
      Pattern.compile("(?i)alter subscription [%\\w]+ refresh publication");

  private static final Pattern QUOTES = Pattern.compile("['\"`{}]");

  private Outside() {}

  /**
   * The same rules as one of the server's own regular expressions, for a command that is known only
   * as it runs. It expects no comments and no double quotes.
   */
  public static String asPattern() {
    String onShared = "\\mon\\s+%s\\s+(?!(to|from)\\M)".formatted(anyOf(SHARED_TARGETS));
    String command =
        String.join(
            "|",
            "%s\\s+%s\\M".formatted(anyOf(CHANGES), anyOf(SERVER_OBJECTS)),
            "(drop|reassign)\\s+owned\\M|copy\\s",
            "(comment\\s+|security\\s+label\\M[^;]*)%s".formatted(onShared),
            "(grant|revoke)\\s((?!\\mon\\M)[^;])*(;|$)");
    return String.join(
        "|",
        "(^|[;'$]|\\m(begin|then|else|loop))\\s*(%s)".formatted(command),
        "\\m(grant|revoke)\\M[^;]*" + onShared,
        "\\m(%s)\\s*\\(".formatted(SERVER_ROUTINES.pattern().replace(".*", "\\w*")),
        "\\m(update|into|delete\\s+from)\\s+(only\\s+)?(pg_catalog\\s*\\.\\s*)?%s\\M"
            .formatted(anyOf(SHARED_CATALOGS)),
        "\\mdo\\M.*\\mlanguage\\s+'?(?!%s\\M)pl".formatted(anyOf(SAFE_LANGUAGES)));
  }

  private static String anyOf(Set<String> words) {
    return "(?:" + String.join("|", new TreeSet<>(words)) + ")";
  }

  /** Whether a statement does so itself, or in a string that it runs as code. */
  public static boolean isReachedBy(Tokens sql) {
    return hasUnsafeLanguage(sql)
        || IntStream.range(0, sql.size())
            .anyMatch(
                i -> actsAt(sql, i) || (Repeatable.isBody(sql, i) && isInCode(sql.string(i))));
  }

  /**
   * As {@link #isReachedBy}, for a routine's body. Where it runs dynamic SQL, any string counts.
   */
  public static boolean isInCode(String text) {
    Tokens code = Tokens.of(text);
    boolean dynamic = code.has("execute");
    return hasUnsafeLanguage(code)
        || (dynamic ? List.of(code) : code.split(";"))
            .stream().anyMatch(it -> Spliced.of(it, _ -> null).givesPassword())
        || IntStream.range(0, code.size())
            .anyMatch(
                i ->
                    actsAt(code, i)
                        || PasswordMask.isReturnedAt(code, i)
                        || (code.is(i, Token.Kind.STRING)
                            && (dynamic || code.is(i - 1, "do"))
                            && !NEVER_IN_CODE.matcher(code.string(i)).matches()
                            && isInCode(code.string(i))));
  }

  /** As {@link #isInCode}, for a language such as PL/Perl, where any quoted text may be SQL. */
  public static boolean isInForeignCode(String text) {
    return QUOTES.splitAsStream(text).anyMatch(Outside::isInCode);
  }

  /** {@code outgoing} are the database's own routines that reach outside. */
  public static boolean mayHoldPassword(Tokens sql, Set<String> outgoing) {
    return isReachedBy(sql)
        || IntStream.range(0, sql.size())
            .anyMatch(
                i ->
                    PasswordMask.areGivenAt(sql, i)
                        || (sql.is(i + 1, "(") && outgoing.contains(sql.name(i)))
                        || (Repeatable.isBody(sql, i)
                            && mayHoldPassword(Tokens.of(sql.string(i)), outgoing)));
  }

  /** The statement with empty strings and no comments. What it touches can still be read. */
  public static String blanked(Tokens statement) {
    var sql = new Tokens(EscapedQuotes.sureTokens(statement.text()));
    var out = new StringBuilder();
    for (int i = 0; i < sql.size(); i++) {
      Token token = sql.get(i);
      out.append(i > 0 && sql.get(i - 1).end() < token.start() ? " " : "");
      out.append(
          switch (token.kind()) {
            case STRING, PREFIXED, UNTERMINATED ->
                Repeatable.isBody(sql, i)
                    ? "'" + blanked(Tokens.of(sql.string(i))).replace("'", "''") + "'"
                    : "''";
            default -> token.text();
          });
    }
    return out.toString();
  }

  /** Whether any command in the code acts on the server's files, or on what its databases share. */
  public static boolean hasServerCommand(Tokens code) {
    return IntStream.range(0, code.size()).anyMatch(i -> commandsServerAt(code, i));
  }

  /** Whether the command that starts at the index acts on the server, and not on rows or tables. */
  static boolean isServerCommand(Tokens sql, int index) {
    if (sql.isAny(index, CHANGES)) {
      return sql.isAny(index + 1, SERVER_OBJECTS);
    }
    if (sql.is(index, "copy")) {
      int direction = sql.find(index, Set.of("to", "from", ";"));
      return sql.isAny(direction, Set.of("to", "from")) && !sql.isAny(direction + 1, STREAMS);
    }
    if (sql.is(index, "grant") || sql.is(index, "revoke")) {
      // Without an ON, it is about roles. Dynamic SQL may go on in another string.
      Token word = sql.get(index);
      return hasSharedTarget(sql, index)
          || sql.isAny(sql.find(index, Set.of("on", "to", "from", ";")), Set.of("to", "from"))
          || (sql.size() == index + 1 && word.end() < word.sql().length());
    }
    return (sql.is(index, "comment", "on") || sql.is(index, "security", "label"))
        && hasSharedTarget(sql, index);
  }

  /** A table may be called database or parameter. */
  private static boolean hasSharedTarget(Tokens sql, int command) {
    int on = sql.find(command, Set.of("on", ";"));
    return sql.is(on, "on")
        && sql.isAny(on + 1, SHARED_TARGETS)
        && !sql.isAny(on + 2, AFTER_TARGET);
  }

  /**
   * A role's objects include databases and tablespaces, and its rights those on them. A GRANT may
   * be a part of CREATE SCHEMA.
   */
  private static boolean commandsServerAt(Tokens sql, int index) {
    boolean startsCommand = index == 0 || sql.isAny(index - 1, Tokens.BEFORE_COMMAND);
    return startsCommand
        ? isServerCommand(sql, index)
            || sql.is(index, "drop", "owned")
            || sql.is(index, "reassign", "owned")
        : sql.is(index, "grant") && sql.has("create", "schema") && hasSharedTarget(sql, index);
  }

  private static boolean isWritten(Tokens sql, int table) {
    int lead = sql.lead(table);
    return sql.is(lead, "update") || sql.is(lead, "into") || sql.is(lead - 1, "delete", "from");
  }

  private static boolean actsAt(Tokens sql, int index) {
    String name = sql.name(index);
    if (commandsServerAt(sql, index) || (SHARED_CATALOGS.contains(name) && isWritten(sql, index))) {
      return true;
    }
    return sql.is(index + 1, "(")
        && !sql.isAny(index - 1, Set.of("into", "table", "references"))
        && (SERVER_ROUTINES.matcher(name).matches()
            || REMOTE_ROUTINES.matcher(name).matches()
            || QueryRunners.stringsAt(sql, index).anyMatch(Outside::isInCode));
  }

  private static boolean hasUnsafeLanguage(Tokens sql) {
    return IntStream.range(0, sql.size()).anyMatch(i -> namesUnsafeLanguage(sql, i))
        && IntStream.range(0, sql.size()).anyMatch(i -> Repeatable.isBody(sql, i));
  }

  private static boolean namesUnsafeLanguage(Tokens sql, int index) {
    return sql.is(index, "language")
        && !SAFE_LANGUAGES.contains(
            sql.name(index + 1) + sql.string(index + 1).toLowerCase(Locale.ROOT))
        && !sql.is(index + 1, "(")
        && !sql.is(index - 1, "(")
        && !sql.is(index - 1, ",");
  }
}
