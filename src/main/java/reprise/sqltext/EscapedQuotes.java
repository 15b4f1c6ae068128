package reprise.sqltext;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import reprise.sqltext.Token.Kind;

/**
 * Finds text whose strings end elsewhere if {@code standard_conforming_strings} is off. Most text
 * with {@code \'} is valid under only one setting, so there is no need to know that.
 */
public final class EscapedQuotes {
  /** In an encoding such as SJIS, a backslash's byte can be the end of a character. */
  private static final Pattern MAY_BE_A_TRAIL_BYTE = Pattern.compile("[\\x81-\\xFE]\\\\++'");

  private EscapedQuotes() {}

  /** Whether a server may run the text as other tokens than {@link Lexer#tokens} gives. */
  public static boolean mayBeIn(String sql) {
    if (!sql.contains("\\'")) {
      return false;
    }
    List<Token> escaping = Lexer.tokensWithBackslashes(sql);
    return MAY_BE_A_TRAIL_BYTE.matcher(sql).find()
        || (mayBeValid(escaping) && !escaping.equals(Lexer.tokens(sql)));
  }

  /** The text's tokens, with one unterminated for all from the first whose end is not sure. */
  public static List<Token> sureTokens(String sql) {
    List<Token> standard = Lexer.tokens(sql);
    if (!mayBeIn(sql) && mayBeValid(standard)) {
      return standard;
    }
    var sure = new ArrayList<Token>();
    for (Token token : standard) {
      if (!token.isName() && token.text().contains("\\'")) {
        sure.add(new Token(Kind.UNTERMINATED, sql, token.start(), sql.length()));
        break;
      }
      sure.add(token);
    }
    return sure;
  }

  private static boolean mayBeValid(List<Token> tokens) {
    return tokens.stream().noneMatch(it -> it.kind() == Kind.UNTERMINATED || it.is("\\"));
  }
}
