package reprise.postgres.raw;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import reprise.postgres.sql.text.GivenCommands;
import reprise.postgres.sql.text.Repeatable;
import reprise.postgres.sql.text.Tokens;

/**
 * What gateways must know of the catalog to probe well.
 *
 * @param sequences by the name of a table, routine or sequence, the OIDs of the sequences that a
 *     statement which names it may draw from
 * @param settings the custom settings that the database's own code may read or set
 * @param peeking the names that may lead to reading or setting a sequence, rather than drawing
 * @param atomic the routines that never end their caller's transaction
 * @param outgoing the routines that may reach outside the database, and are not replayed
 * @param plainText false if a column's collation counts different strings as equal
 * @param plainTables those that can be read without running any code
 * @param views the relations whose rows are another's
 * @param keys by table, the first column of its primary key
 * @param changing the routines and operators that are volatile
 * @param manySnapshots those of them whose statements take snapshots of their own
 * @param deallocating the routines that may drop the session's prepared statements
 */
public record Hints(
    Map<String, List<Long>> sequences,
    List<String> settings,
    Set<String> peeking,
    Set<String> atomic,
    Set<String> outgoing,
    boolean plainText,
    Set<String> plainTables,
    Set<String> views,
    Map<String, String> keys,
    Set<String> changing,
    Set<String> manySnapshots,
    Set<String> deallocating) {
  /** These touch a sequence without drawing from it, after which {@code currval} may fail. */
  public static final Set<String> PEEKS =
      Tokens.words("setval restart last_value pg_sequence_last_value pg_sequences");

  private static final Set<String> ENDS = Tokens.words("commit rollback spi_commit spi_rollback");

  public static boolean saysDeallocate(String code) {
    return code.toLowerCase(Locale.ROOT).contains("deallocate");
  }

  /** Whether code may drop prepared statements, itself or in one of those routines. */
  public static boolean mayDeallocate(String code, Set<String> deallocating) {
    String text = code.toLowerCase(Locale.ROOT);
    return saysDeallocate(text)
        || (text.contains("execute") && GivenCommands.arePartlyRunByBodyIn(code))
        || deallocating.stream().anyMatch(name -> text.contains(name.toLowerCase(Locale.ROOT)));
  }

  /**
   * Whether code may commit or roll back, itself or in a procedure that is not known to be atomic.
   */
  public static boolean mayCommit(Tokens code, Set<String> atomic) {
    for (int i = 0; i < code.size(); i++) {
      boolean calls =
          code.is(i, "call") && !atomic.contains(code.name(code.find(i, Set.of("(")) - 1));
      boolean ends = code.isAny(i, ENDS) && !code.is(i - 1, "on");
      if (calls
          || ends
          || (Repeatable.isBody(code, i) && mayCommit(Tokens.of(code.string(i)), atomic))) {
        return true;
      }
    }
    return false;
  }
}
