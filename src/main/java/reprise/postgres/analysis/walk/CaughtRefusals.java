package reprise.postgres.analysis.walk;

import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import reprise.postgres.sql.text.Tokens;

/** Finds code that may catch an ALWAYS identity's refusal of a MERGE, or of a write to a view. */
final class CaughtRefusals {
  private static final Pattern NAMED =
      Pattern.compile("(?i)generated_always|428C9|syntax_error_or_access_rule_violation");

  private static final Set<String> BEFORE_ROWS =
      Tokens.words("( values select default overriding table with");

  private CaughtRefusals() {}

  /** A handler for all errors counts only if an insert names the column, or names none. */
  static boolean areIn(String code, String column) {
    if (NAMED.matcher(code).find()) {
      return true;
    }
    Tokens sql = Tokens.of(code);
    return sql.has("when", "others")
        && IntStream.range(0, sql.size())
            .filter(i -> sql.is(i, "insert"))
            .map(i -> sql.find(i, BEFORE_ROWS))
            .anyMatch(i -> sql.is(i, "(") ? names(sql.inside(i), column) : !sql.is(i, "default"));
  }

  private static boolean names(Tokens list, String column) {
    return IntStream.range(0, list.size()).anyMatch(i -> list.name(i).equals(column));
  }
}
