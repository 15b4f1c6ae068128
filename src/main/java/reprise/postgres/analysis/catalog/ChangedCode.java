package reprise.postgres.analysis.catalog;

import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reprise.postgres.sql.text.Tokens;
import reprise.sqltext.Token;

/**
 * The routines, types, views and tables that a test database has otherwise than it was restored.
 */
public final class ChangedCode {
  private static final int FEW = 8;

  private ChangedCode() {}

  /** The first that a statement names. {@code changed} also has the names of all that uses them. */
  public static Optional<String> usedBy(String statement, Set<String> changed) {
    if (changed.isEmpty() || (changed.size() <= FEW && !mentions(statement, changed))) {
      return Optional.empty();
    }
    Tokens sql = Tokens.of(statement);
    return names(sql, sql.is(0, "do")).filter(changed::contains).findFirst();
  }

  /** Spares most statements the lexer. A quote in a name is doubled in the text. */
  private static boolean mentions(String statement, Set<String> names) {
    String lower = statement.toLowerCase(Locale.ROOT);
    return names.stream()
        .anyMatch(
            it ->
                lower.contains(it.toLowerCase(Locale.ROOT))
                    || it.contains("\"")
                    || it.contains("'"));
  }

  /** A block of code is a string, and so is the dynamic SQL in it. */
  private static Stream<String> names(Tokens sql, boolean inStrings) {
    return IntStream.range(0, sql.size())
        .boxed()
        .flatMap(
            i ->
                inStrings && sql.is(i, Token.Kind.STRING)
                    ? names(Tokens.of(sql.string(i)), true)
                    : Stream.of(sql.get(i).name()));
  }
}
