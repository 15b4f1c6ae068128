package reprise.store.sql;

/**
 * How a statement ended.
 *
 * @param command the start of its tag
 * @param counted whether the tag ends in the count
 * @param rowCount rows returned or changed
 */
public record StatementResult(String command, boolean counted, long rowCount) {
  /** The tag of its CommandComplete message. */
  public String tag() {
    return counted ? command + " " + rowCount : command;
  }
}
