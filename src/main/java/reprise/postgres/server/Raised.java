package reprise.postgres.server;

import java.util.regex.Pattern;
import reprise.model.Hashes;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;

/**
 * Digests the messages that the database's own code raises. The server's are left out, since their
 * wording varies with its version and locale. A digest's upper half ignores every word that has a
 * digit, so that a generated key or a time can be told from another message.
 */
public final class Raised {
  public static final long NONE = 0;

  /** For the notices of a capture before format 4, which recorded none. */
  public static final long UNKNOWN = -1;

  /** The server's function that runs PL/pgSQL's RAISE. */
  private static final String RAISE = "exec_stmt_raise";

  /** Severity, SQLSTATE, message, detail and hint. */
  private static final String COMPARED = "VCMDH";

  private static final Pattern BETWEEN_WORDS = Pattern.compile("[^\\w.:+-]+");
  private static final long LOWER_HALF = 0xFFFF_FFFFL;

  private Raised() {}

  /** The digest of an ErrorResponse or a NoticeResponse. */
  public static long of(Frame message) {
    return of((Backend.Report) Backend.parse(message));
  }

  public static long of(Backend.Report report) {
    if (!RAISE.equals(report.fields().get('R'))) {
      return NONE;
    }
    long words = Hashes.of(report.sqlState());
    long whole = 0;
    for (int i = 0; i < COMPARED.length(); i++) {
      String field = report.fields().getOrDefault(COMPARED.charAt(i), "");
      whole = Hashes.of(whole, Hashes.of(field));
      for (String word : BETWEEN_WORDS.splitWithDelimiters(field, -1)) {
        if (word.chars().noneMatch(Character::isDigit)) {
          words = Hashes.of(words, Hashes.of(word));
        }
      }
    }
    return words << Integer.SIZE | (whole & LOWER_HALF);
  }

  /** Of all the messages of both, in any order: the order of rows decides that of a trigger's. */
  public static long both(long first, long second) {
    return first == UNKNOWN
        ? UNKNOWN
        : (first & ~LOWER_HALF) + (second & ~LOWER_HALF) + ((first + second) & LOWER_HALF);
  }

  public static boolean haveSameWords(long first, long second) {
    return first >>> Integer.SIZE == second >>> Integer.SIZE;
  }
}
