package reprise.store.sql;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a session must know of a statement before it runs.
 *
 * @param tag the command tag without its count, such as UPDATE or START TRANSACTION
 * @param name the setting of a SHOW, or the statement of a DEALLOCATE. Empty for DEALLOCATE ALL.
 * @param assignments what a SET, RESET or BEGIN gives to {@link SessionSettings#with}
 */
public record Parsed(Kind kind, String tag, String name, List<Assignment> assignments) {
  /** Who runs the statement: a {@link Transaction} if it needs a snapshot, or else the session. */
  public enum Kind {
    EMPTY,
    BEGIN,
    COMMIT,
    ROLLBACK,
    /** SET or RESET. */
    SET,
    SHOW,
    DEALLOCATE,
    /** DISCARD ALL: drops prepared statements and resets the settings. */
    DISCARD,
    /** Has no effect and only answers with its tag, as VACUUM does. */
    NO_OP,
    READ,
    /** Changes rows or the schema. */
    WRITE,
    COPY_IN,
    COPY_OUT;

    public boolean needsSnapshot() {
      return this == READ || this == COPY_OUT || writes();
    }

    public boolean writes() {
      return this == WRITE || this == COPY_IN;
    }
  }

  /**
   * One change of a setting.
   *
   * @param name in lower case, or "all" for RESET ALL
   * @param value null for the session's first value
   * @param local true if it ends with the transaction
   */
  public record Assignment(String name, @Nullable String value, boolean local) {}

  public static Parsed of(Kind kind, String tag) {
    return new Parsed(kind, tag, "", List.of());
  }
}
