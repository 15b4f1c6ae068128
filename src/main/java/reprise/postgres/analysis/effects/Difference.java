package reprise.postgres.analysis.effects;

import java.util.Collections;
import java.util.EnumSet;
import java.util.Set;

/**
 * A way in which a replay's answer can differ from production's. A {@link Doubt} excuses only those
 * that its cause can bring about. They are stored by their places, so new ones go last.
 */
public enum Difference {
  /** As many rows, with other values or in an order that the query does not allow. */
  VALUES,
  ROW_COUNT,
  /** Other names or types of columns. */
  COLUMNS,
  /** Other numbers, times or identifiers in the messages that code raised. */
  MESSAGE_NUMBERS,
  /** Any other change in those messages. */
  MESSAGE_WORDS,
  /** An error that rows, locks or an earlier failure can cause, or that code raised. */
  DATA_ERROR,
  /** An error from looking up an object whose name is a value, as a cast to regclass does. */
  LOOKUP_ERROR,
  /** Any other error of a well-formed statement, such as one about a role, an index or a right. */
  SCHEMA_ERROR,
  /** A column or a function does not exist. */
  NAME_ERROR,
  SYNTAX_ERROR,
  /** A data exception in changed code, or a violation of a changed constraint or policy. */
  CHANGED_CODE_ERROR,
  /** Other rows, or other values in columns that are in no doubt, though some columns are. */
  STEADY_VALUES;

  public static final Set<Difference> OF_MESSAGES = Set.of(MESSAGE_NUMBERS, MESSAGE_WORDS);

  /** What other rows can bring about, and the given ones besides. */
  static Set<Difference> ofRowsAnd(Difference... more) {
    Set<Difference> all = ofAValue();
    all.add(CHANGED_CODE_ERROR);
    Collections.addAll(all, more);
    return all;
  }

  static Set<Difference> ofAValue() {
    return EnumSet.of(VALUES, ROW_COUNT, MESSAGE_NUMBERS, MESSAGE_WORDS, DATA_ERROR);
  }
}
