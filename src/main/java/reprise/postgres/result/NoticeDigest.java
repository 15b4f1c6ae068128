package reprise.postgres.result;

import java.util.ArrayList;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import reprise.model.Hashes;
import reprise.model.Outcome;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;

/**
 * Digests the messages that the database's own code raises. The server's are left out, since their
 * wording varies with its version and locale. A digest's upper half ignores every word that has a
 * digit, so that a generated key or a time can be told from another message. Of one of the server's
 * errors only the constraint or column that it names is digested, in the lower half.
 */
public final class NoticeDigest {
  public static final long NONE = 0;

  /** For the notices of a capture before format 4, which recorded none. */
  public static final long UNKNOWN = -1;

  /** The server's functions that run PL/pgSQL's RAISE and ASSERT. */
  private static final Set<String> RAISERS = Set.of("exec_stmt_raise", "exec_stmt_assert");

  /** Constraint, column, table, schema and data type, which RAISE can set too. */
  private static final String OBJECTS = "nctsd";

  private static final String FOREIGN_KEY_VIOLATION = "23503";

  /** Severity, SQLSTATE, message, detail and hint. */
  private static final String COMPARED = "VCMDH";

  private static final Pattern BETWEEN_WORDS = Pattern.compile("[^\\w.:+-]+");
  private static final int MOST_COPIES = 100_000;
  private static final long LOWER_HALF = 0xFFFF_FFFFL;

  private NoticeDigest() {}

  /** The digest of an ErrorResponse or a NoticeResponse. */
  public static long of(Frame message) {
    return of((Backend.Report) Backend.parse(message));
  }

  public static long of(Backend.Report report) {
    if (!RAISERS.contains(report.fields().getOrDefault('R', ""))) {
      return NONE;
    }
    long words = Hashes.of(report.sqlState());
    long whole = 0;
    var fields = new ArrayList<String>();
    COMPARED.chars().forEach(code -> fields.add(report.fields().getOrDefault((char) code, "")));
    OBJECTS
        .chars()
        .filter(code -> report.fields().containsKey((char) code))
        .forEach(code -> fields.add((char) code + " " + report.fields().get((char) code)));
    for (String field : fields) {
      whole = Hashes.of(whole, Hashes.of(field));
      for (String word : BETWEEN_WORDS.splitWithDelimiters(field, -1)) {
        if (word.chars().noneMatch(Character::isDigit)) {
          words = Hashes.of(words, Hashes.of(word));
        }
      }
    }
    return words << Integer.SIZE | (whole & LOWER_HALF);
  }

  /** The digest of an error, whoever raised it. Clients tell violations apart by those names. */
  public static long ofError(Backend.Report error) {
    long raised = of(error);
    String name = error.fields().getOrDefault('n', error.fields().getOrDefault('c', ""));
    if (raised != NONE || name.isEmpty()) {
      return raised;
    }
    // Columns of many tables have one name.
    String table = error.fields().containsKey('n') ? null : error.fields().get('t');
    return ofViolation(table == null ? name : table + "." + name);
  }

  /** Whether it is that error as captures before format 5 have it: by its column alone. */
  public static boolean lacksOnlyTable(Outcome captured, Map<Character, String> error) {
    String column = error.get('c');
    return column != null
        && !error.containsKey('n')
        && !RAISERS.contains(error.getOrDefault('R', ""))
        && captured.digest() == ofViolation(column);
  }

  /** The digest of one of the server's errors that names this constraint or column. */
  public static long ofViolation(String name) {
    return Hashes.of(name) & LOWER_HALF;
  }

  /** Whether it is that key's violation as an earlier gateway records it: without its number. */
  public static boolean lacksOnlyNumber(Outcome captured, String key) {
    return captured.sqlState().equals(FOREIGN_KEY_VIOLATION)
        && captured.digest() == ofViolation(stem(key));
  }

  /**
   * Whether it names that key with another number. A key to a partitioned table has a copy for each
   * partition, which a restore numbers afresh.
   */
  public static boolean hasOtherNumber(Outcome captured, String key) {
    String stem = stem(key);
    return captured.sqlState().equals(FOREIGN_KEY_VIOLATION)
        && IntStream.rangeClosed(1, MOST_COPIES)
            .anyMatch(
                n ->
                    captured.digest() == ofViolation(stem + n)
                        || captured.digest() == ofViolation(stem + "_" + n));
  }

  private static String stem(String key) {
    return key.replaceFirst("_?\\d+$", "");
  }

  /** Whether it is an error that the database's own code raised. */
  public static boolean isByCode(Outcome outcome) {
    return outcome.failed() && !haveSameWords(outcome.digest(), NONE);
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
