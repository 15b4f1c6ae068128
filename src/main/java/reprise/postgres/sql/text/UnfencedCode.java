package reprise.postgres.sql.text;

import java.util.Set;
import reprise.sqltext.Token;

/**
 * Finds SQL that may change its session's user where no fence sees it, even after {@link
 * Repeatable#rewrite}. It errs towards finding.
 */
public final class UnfencedCode {
  private static final Set<String> COMPILED = Tokens.words("c internal");
  private static final Set<String> FENCED = Tokens.words("sql plpgsql");
  private static final Set<String> ROUTINES = Tokens.words("function procedure");

  private UnfencedCode() {}

  public static boolean isIn(String rewritten) {
    return isIn(Tokens.of(rewritten));
  }

  /** A statement that is itself a change of user is the replay's to check. */
  public static boolean isIn(Tokens rewritten) {
    return isIn(rewritten, false);
  }

  private static boolean isIn(Tokens sql, boolean isCode) {
    if (sql.is(0, "do") || (sql.is(0, "create") && sql.slice(1, 4).hasAny(ROUTINES))) {
      String language = FencedCode.languageOf(sql);
      if (!FENCED.contains(language)) {
        return !COMPILED.contains(language);
      }
    }
    for (int i = 0; i < sql.size(); i++) {
      if (hidesAName(sql, i, isCode) || callsUnfenced(sql, i) || holdsUnfenced(sql, i)) {
        return true;
      }
      if ((isCode || i > 0)
          && (sql.is(i, "set") || sql.is(i, "reset"))
          && SetCommand.named(SetCommand.USER, sql.from(i)).isPresent()) {
        return true;
      }
    }
    return isCode && (definesCode(sql) || FencedCode.leavesDynamicSql(sql));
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

  /** Unicode escapes can spell any name, or a routine's whole code. */
  private static boolean hidesAName(Tokens sql, int index, boolean isCode) {
    return sql.is(index, Token.Kind.PREFIXED)
        && sql.get(index).text().startsWith("&", 1)
        && (isCode
            || sql.get(index).text().startsWith("\"", 2)
            || sql.is(0, "do")
            || sql.is(0, "create"));
  }

  private static boolean callsUnfenced(Tokens sql, int index) {
    boolean runsQueries = QueryRunners.isOne(sql.name(index));
    if (!(runsQueries || sql.name(index).equals("set_config"))
        || sql.is(index - 2, "reprise", ".")) {
      return false;
    }
    if (!sql.is(index + 1, "(")) {
      // An aggregate or an operator can call it by another name.
      return !sql.is(index - 1, "as") && !sql.is(index + 1, ".");
    }
    return !sql.namesRelation(index)
        && (runsQueries
            ? !sql.inside(index + 1).split(",").stream().allMatch(UnfencedCode::isConstant)
                || QueryRunners.stringsAt(sql, index).anyMatch(it -> isIn(Tokens.of(it), true))
            : SetConfigCall.maySetUserAt(sql, index));
  }

  private static boolean isConstant(Tokens argument) {
    return (argument.size() == 1 || (argument.size() == 3 && argument.is(1, "::", "text")))
        && (argument.is(0, Token.Kind.STRING)
            || argument.is(0, Token.Kind.NUMBER)
            || argument.is(0, "true")
            || argument.is(0, "false"));
  }

  private static boolean holdsUnfenced(Tokens sql, int index) {
    return Repeatable.isBody(sql, index) && isIn(Tokens.of(sql.string(index)), true);
  }
}
