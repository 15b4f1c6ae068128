package reprise.postgres.sql.text;

import java.util.Set;
import java.util.stream.IntStream;
import reprise.sqltext.EscapedQuotes;
import reprise.sqltext.Token;

/**
 * Finds SQL that may change its session's user where no fence sees it, even after {@link
 * Repeatable#rewrite}. It errs towards finding.
 */
public final class UnfencedCode {
  private static final Set<String> COMPILED = Tokens.words("c internal");
  private static final Set<String> FENCED = Tokens.words("sql plpgsql");
  private static final Set<String> ROUTINES = Tokens.words("function procedure");

  /** If so, the server lets a session take any role of the test URL's user. */
  private final boolean borrowsRoles;

  private UnfencedCode(boolean borrowsRoles) {
    this.borrowsRoles = borrowsRoles;
  }

  public static boolean isIn(String rewritten, DatabaseName database) {
    return isIn(Tokens.of(rewritten), database);
  }

  /** A statement that is itself a change of user is the replay's to check. */
  public static boolean isIn(Tokens rewritten, DatabaseName database) {
    return new UnfencedCode(database.borrowsRoles()).isIn(rewritten, false);
  }

  private boolean isIn(Tokens sql, boolean isCode) {
    if (sql.size() > 0 && EscapedQuotes.mayBeIn(sql.get(0).sql())) {
      return true;
    }
    if (sql.is(0, "do") || (sql.is(0, "create") && sql.slice(1, 4).hasAny(ROUTINES))) {
      String language = FencedCode.languageOf(sql);
      if (!FENCED.contains(language)) {
        return !COMPILED.contains(language);
      }
    }
    for (int i = 0; i < sql.size(); i++) {
      if (hidesAName(sql, i, isCode)
          || callsUnfenced(sql, i)
          || holdsUnfenced(sql, i)
          || setsUser(sql, i, isCode)
          || overloadsFormat(sql, i)) {
        return true;
      }
    }
    return isCode && (definesCode(sql) || FencedCode.leavesDynamicSql(sql));
  }

  private boolean setsUser(Tokens sql, int index, boolean isCode) {
    if (!sql.is(index, "set") && !sql.is(index, "reset")) {
      return false;
    }
    Tokens command = sql.from(index);
    return ((isCode || index > 0) && SetCommand.named(SetCommand.USER, command).isPresent())
        || (borrowsRoles
            && !assignsColumns(sql, index)
            && SetCommand.named(SetCommand.ROLE, command)
                .filter(it -> !it.resets())
                .filter(
                    it ->
                        !namesARole(it)
                            || ((isCode || index > 0) && !FencedCode.checksRoleAt(sql, index)))
                .isPresent());
  }

  /** If so, production has checked it. A replay undoes a statement that failed there. */
  private static boolean namesARole(SetCommand command) {
    String role = command.exactValue().orElse("");
    return !role.isEmpty() && !role.equals("none") && !role.contains("\\");
  }

  private static boolean assignsColumns(Tokens sql, int set) {
    return IntStream.rangeClosed(0, 3).anyMatch(n -> sql.is(sql.lead(set - n), "update"))
        && !sql.isAny(set - 1, Tokens.BEFORE_COMMAND)
        && !sql.is(0, "create")
        && !sql.is(0, "alter");
  }

  /** Dynamic SQL counts as spelled out if the server's own function makes it. */
  private static boolean overloadsFormat(Tokens sql, int index) {
    return sql.name(index).equals("format")
        && (sql.is(sql.lead(index), "function") || sql.is(index - 2, "rename", "to"));
  }

  /** A setting decides what its backslashes mean. */
  private static boolean mayHaveEscapes(Tokens sql, int index) {
    return sql.is(index, Token.Kind.STRING)
        && sql.get(index).text().startsWith("'")
        && sql.get(index).text().contains("\\");
  }

  /** No rewrite reaches the routines and blocks within another's code. */
  private static boolean definesCode(Tokens code) {
    for (int i = 0; i < code.size(); i++) {
      if ((code.isAny(i, ROUTINES) && (code.is(i - 1, "create") || code.is(i - 1, "replace")))
          || (code.is(i, "do") && (i == 0 || code.isAny(i - 1, Tokens.BEFORE_COMMAND)))) {
        return true;
      }
    }
    return false;
  }

  /** Escapes can spell any name, or a routine's whole code. */
  private static boolean hidesAName(Tokens sql, int index, boolean isCode) {
    if (mayHaveEscapes(sql, index)) {
      return Repeatable.isBody(sql, index) || sql.name(index - 2).equals("set_config");
    }
    return sql.is(index, Token.Kind.PREFIXED)
        && sql.get(index).text().startsWith("&", 1)
        && (isCode
            || sql.get(index).text().startsWith("\"", 2)
            || sql.is(0, "do")
            || sql.is(0, "create"));
  }

  private boolean callsUnfenced(Tokens sql, int index) {
    boolean runsQueries = QueryRunners.isOne(sql.name(index));
    if (!(runsQueries || sql.name(index).equals("set_config"))
        || sql.is(index - 2, "reprise", ".")) {
      return false;
    }
    if (!sql.is(index + 1, "(")) {
      // An aggregate or an operator can call it by another name.
      return !sql.is(index - 1, "as") && !sql.is(index + 1, ".");
    }
    return (!sql.namesRelation(index) || QueryRunners.isOfAnExtensionAt(sql, index))
        && (runsQueries
            ? !sql.inside(index + 1).split(",").stream().allMatch(UnfencedCode::isConstant)
                || QueryRunners.stringsAt(sql, index).anyMatch(it -> isIn(Tokens.of(it), true))
            : borrowsRoles || SetConfigCall.maySetUserAt(sql, index));
  }

  private static boolean isConstant(Tokens argument) {
    return (argument.size() == 1 || (argument.size() == 3 && argument.is(1, "::", "text")))
        && !mayHaveEscapes(argument, 0)
        && (argument.is(0, Token.Kind.STRING)
            || argument.is(0, Token.Kind.NUMBER)
            || argument.is(0, "true")
            || argument.is(0, "false"));
  }

  private boolean holdsUnfenced(Tokens sql, int index) {
    return Repeatable.isBody(sql, index) && isIn(Tokens.of(sql.string(index)), true);
  }
}
