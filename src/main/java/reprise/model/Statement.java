package reprise.model;

import java.util.List;

/**
 * A statement's shape: what all its executions share. Captures store each one once a block.
 *
 * @param text the SQL, with {@code $1}, {@code $2} and so on where the arguments go
 * @param inline true if the client sent the arguments as literals in the text. Each argument is
 *     then a literal's source text, and splicing them in gives back the client's exact bytes.
 * @param parameterTypes type OIDs as the client declared them, 0 where it did not
 * @param parameterFormats as in a Bind message: none, one for all, or one each; 1 is binary
 * @param resultFormats likewise, for the result's columns
 * @param columnTypes type OIDs of the result's columns where known, to show binary rows as text
 * @param origin the SQL behind the cursor or the prepared statement that the text names, or empty.
 *     {@link #ON_A_REPLICA} may come first.
 */
public record Statement(
    String text,
    boolean inline,
    List<Integer> parameterTypes,
    List<Integer> parameterFormats,
    List<Integer> resultFormats,
    List<Integer> columnTypes,
    String origin) {
  /** Begins the label of a statement that ran on a replica, which has a name of its own. */
  public static final String ON_A_REPLICA = "/* on a replica */ ";

  public static final Statement COMMIT = plain("COMMIT");
  public static final Statement ROLLBACK = plain("ROLLBACK");

  /** One with no origin. */
  public Statement(
      String text,
      boolean inline,
      List<Integer> parameterTypes,
      List<Integer> parameterFormats,
      List<Integer> resultFormats,
      List<Integer> columnTypes) {
    this(text, inline, parameterTypes, parameterFormats, resultFormats, columnTypes, "");
  }

  /** A statement with text arguments of undeclared types, and text results. */
  public static Statement plain(String text) {
    return new Statement(text, false, List.of(), List.of(), List.of(), List.of());
  }

  /** Another text that takes the same arguments. */
  public Statement withText(String other, List<Integer> formats) {
    return new Statement(other, inline, parameterTypes, parameterFormats, formats, List.of());
  }

  public Statement withOrigin(String sql) {
    return new Statement(
        text, inline, parameterTypes, parameterFormats, resultFormats, columnTypes, sql);
  }

  public Statement onAReplica() {
    return withOrigin(origin.isEmpty() ? ON_A_REPLICA : ON_A_REPLICA + origin);
  }

  /** The SQL in its origin. */
  public String runs() {
    return withoutMark(origin);
  }

  public static String withoutMark(String label) {
    return label.startsWith(ON_A_REPLICA) ? label.substring(ON_A_REPLICA.length()) : label;
  }

  /** The text by which it is named, timed and listed, such as {@code FETCH c FOR SELECT 1}. */
  public String label() {
    String sql = runs().isEmpty() ? text : text + "\nFOR " + runs();
    return origin.startsWith(ON_A_REPLICA) ? ON_A_REPLICA + sql : sql;
  }

  /**
   * Whether the item at {@code index} is binary, under a Bind message's list of formats. The list
   * of a Bind that failed may be too short.
   */
  public static boolean isBinary(List<Integer> formats, int index) {
    int place = formats.size() == 1 ? 0 : index;
    return place < formats.size() && formats.get(place) == 1;
  }
}
