package reprise.postgres.gateway.statement;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A pattern whose matches all begin with one of a few words, in any case. Every client's text is
 * searched, and to try the pattern only at those words is ten times as fast.
 */
public final class KeywordPattern {
  private static final int LETTERS = 3;
  private static final int MASK = (1 << (5 * LETTERS)) - 1;

  private final Pattern pattern;

  /** A bit for the first letters of each word, at five bits a letter. */
  private final long[] beginnings = new long[(MASK + 1) / Long.SIZE];

  /** {@code words} have a {@code |} between them, and lie between the two regular expressions. */
  public KeywordPattern(String before, String words, String after) {
    pattern = Pattern.compile("(?i)" + before + "(?:" + words + ")" + after);
    for (String word : words.split("\\|", -1)) {
      int window = word.chars().limit(LETTERS).reduce(0, KeywordPattern::slide);
      beginnings[window >>> 6] |= 1L << window;
    }
  }

  public boolean isIn(String text) {
    Matcher matcher = null;
    int window = 0;
    for (int i = 0; i < text.length(); i++) {
      window = slide(window, text.charAt(i));
      if ((beginnings[window >>> 6] & 1L << window) != 0) {
        matcher = matcher == null ? pattern.matcher(text).useTransparentBounds(true) : matcher;
        if (matcher.region(i + 1 - LETTERS, text.length()).lookingAt()) {
          return true;
        }
      }
    }
    return false;
  }

  private static int slide(int window, int letter) {
    return (window << 5 | (letter & 31)) & MASK;
  }
}
