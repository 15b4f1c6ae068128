package reprise.postgres.gateway.statement;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import reprise.postgres.sql.text.Tokens;
import reprise.sqltext.Lexer;
import reprise.sqltext.Token;

/**
 * Texts that the server's parser accepts just if it accepts a query. The server logs a text that it
 * rejects, so none of them both holds the query's values and is rejected where the query is not.
 */
public final class SyntaxOutline {
  private static final Set<String> NOT_IN_A_BODY = Tokens.words("begin end return");
  private static final Pattern DECIMAL = Pattern.compile("\\d*\\.?\\d*([eE][+-]?\\d+)?");
  private static final Pattern INTEGER = Pattern.compile("0*\\d{1,10}");
  private static final Pattern CHECKED_ESCAPE = Pattern.compile("\\\\[uUx0-7']");

  /** The query with no comments, and the same value for all literals of a kind. */
  public final String text;

  /** One statement for each string that the parser may reject. They are only ever parsed. */
  public final Set<String> strings = new LinkedHashSet<>();

  SyntaxOutline(String query, boolean plainBackslashes) {
    var sql = new Tokens(Lexer.tokens(query));
    var out = new StringBuilder();
    for (int i = 0; i < sql.size(); i++) {
      if (i > 0 && sql.get(i - 1).end() < sql.get(i).start()) {
        out.append(' ');
      }
      boolean isSyntax = sql.is(i - 1, "uescape") || sql.is(i - 2, "float", "(");
      out.append(isSyntax ? sql.get(i).text() : blank(sql.get(i)));
      noteString(sql, i, plainBackslashes);
    }
    text = out.toString();
  }

  /**
   * The same as single statements, which PostgreSQL 14 and later parse with no error. Parse checks
   * only the syntax of a routine's body.
   */
  public List<String> asSingleStatements() {
    var texts = new LinkedHashSet<String>();
    var body = new StringBuilder();
    for (String statement : Lexer.statements(text)) {
      if (Tokens.of(statement).isAny(0, NOT_IN_A_BODY)) {
        texts.add(statement);
      } else {
        body.append(statement).append(';');
      }
    }
    texts.add("CREATE PROCEDURE reprise_check() BEGIN ATOMIC " + body + " END");
    return new ArrayList<>(texts);
  }

  /** Even a failed transaction parses PREPARE TRANSACTION. */
  private void noteString(Tokens sql, int index, boolean plainBackslashes) {
    if (!sql.is(index, Token.Kind.STRING) && !sql.is(index, Token.Kind.PREFIXED)) {
      return;
    }
    String literal = sql.get(index).text();
    boolean checked =
        switch (Character.toLowerCase(literal.charAt(0))) {
          case 'u' -> literal.endsWith("'");
          case 'e' -> CHECKED_ESCAPE.matcher(literal).find();
          case '\'', 'n' -> !plainBackslashes && CHECKED_ESCAPE.matcher(literal).find();
          default -> false;
        };
    if (checked) {
      String whole = sql.slice(index, index + (sql.is(index + 1, "uescape") ? 3 : 1)).text();
      strings.add("PREPARE TRANSACTION " + whole.replaceFirst("^[nN]", ""));
    }
  }

  private static String blank(Token token) {
    String text = token.text();
    return switch (token.kind()) {
      case NUMBER -> blankNumber(text);
      case STRING, PREFIXED ->
          text.startsWith("$")
              ? "$$$$"
              : text.endsWith("'") ? text.substring(0, text.indexOf('\'')) + "''" : text;
      default -> text;
    };
  }

  /** The grammar tells integers of 32 bits from other numbers. Some forms depend on the version. */
  private static String blankNumber(String text) {
    if (INTEGER.matcher(text).matches() && Long.parseLong(text) <= Integer.MAX_VALUE) {
      return Long.parseLong(text) == 0 ? "0" : "1";
    }
    return DECIMAL.matcher(text).matches()
        ? "1.0"
        : text.charAt(0) + text.substring(1).replaceAll("\\d", "0");
  }
}
