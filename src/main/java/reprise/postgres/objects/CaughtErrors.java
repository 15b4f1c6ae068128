package reprise.postgres.objects;

import java.util.Set;
import reprise.postgres.text.Tokens;
import reprise.sqltext.Token;

/** Finds what code does with the particulars of an error that it catches. */
final class CaughtErrors {
  private static final Set<String> PARTICULARS = Tokens.words("sqlerrm sqlstate stacked");

  enum Use {
    NONE,
    /** It only raises them. */
    MESSAGE,
    VALUE
  }

  private CaughtErrors() {}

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
