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
  private static final Set<String> BRANCHES =
      Tokens.words("if case loop begin exit continue return");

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
  static boolean keepCancels(Tokens code) {
    return placesOf(code, CANCELS).anyMatch(i -> !raisesAgain(code, i));
  }

  /** Whether the handler for the condition at that index surely ends with a bare RAISE. */
  private static boolean raisesAgain(Tokens code, int condition) {
    int then = code.find(condition, Set.of("then"));
    Tokens handler = code.slice(then, code.find(then, Set.of("when", "end")));
    return handler.is(handler.size() - 2, "raise", ";") && !handler.hasAny(BRANCHES);
  }

  private static boolean include(Tokens code, Set<String> conditions) {
    return placesOf(code, conditions).findAny().isPresent();
  }

  private static IntStream placesOf(Tokens code, Set<String> conditions) {
    return IntStream.range(1, code.size())
        .filter(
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
