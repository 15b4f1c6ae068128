package reprise.postgres.analysis.walk;

import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.sql.text.Tokens;
import reprise.sqltext.Token;

/** Finds what code does with the particulars of an error that it catches. */
final class CaughtErrors {
  private static final Set<String> PARTICULARS = Tokens.words("sqlerrm sqlstate stacked");
  private static final Set<String> HANDLERS = Tokens.words("when or sqlstate");
  private static final Set<String> CONFLICTS =
      Tokens.words("others serialization_failure transaction_rollback 40001 40000");
  private static final Set<String> DEADLOCKS =
      Tokens.words("others deadlock_detected transaction_rollback 40P01 40000");
  private static final Set<String> CANCELS =
      Tokens.words("query_canceled operator_intervention 57014 57000");

  private static final Pattern RAISES_ROW = Pattern.compile("(?i)\\braise\\s[^;]*,\\s*new\\b");

  enum Use {
    NONE,
    /** It only raises them. */
    MESSAGE,
    VALUE
  }

  private CaughtErrors() {}

  /** Whether the code has a handler for serialization failures. */
  static boolean includeConflicts(Tokens code) {
    return include(code, CONFLICTS);
  }

  static boolean includeDeadlocks(Tokens code) {
    return include(code, DEADLOCKS);
  }

  /** OTHERS does not catch a cancel. */
  static boolean includeCancels(Tokens code) {
    return include(code, CANCELS);
  }

  private static boolean include(Tokens code, Set<String> conditions) {
    return IntStream.range(1, code.size())
        .anyMatch(
            i -> code.isAny(i - 1, HANDLERS) && conditions.contains(code.name(i) + code.string(i)));
  }

  /** Whether it asks for an error's detail, or for a message in which a trigger names its row. */
  static boolean showRows(Tokens code, Set<Catalog.Routine> reached) {
    return code.has("pg_exception_detail")
        || (useIn(code) != Use.NONE
            && reached.stream().anyMatch(it -> RAISES_ROW.matcher(it.body()).find()));
  }

  static Use useIn(Tokens code) {
    Use use = Use.NONE;
    boolean raising = false;
    for (int i = 0; i < code.size(); i++) {
      raising = code.is(i, "raise") || (raising && !code.is(i, ";"));
      if (code.isAny(i, PARTICULARS) && !code.is(i + 1, Token.Kind.STRING)) {
        if (!raising) {
          return Use.VALUE;
        }
        use = Use.MESSAGE;
      }
    }
    return use;
  }
}
