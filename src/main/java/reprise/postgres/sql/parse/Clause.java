package reprise.postgres.sql.parse;

import java.util.List;
import java.util.Set;

/** A part of a definition that decides what later statements do. Code is given as its text. */
public sealed interface Clause {
  /** A column of a new table, or one that is added. */
  record Column(String name) implements Clause {}

  /** A column's default, identity or generating expression. */
  record Fill(String column, String expression, boolean derived) implements Clause {
    /** The sequence is named as the server names it, unless that name is taken. */
    public static Fill fromOwnSequence(String table, String column) {
      String sequence = "\"" + (table + "_" + column + "_seq").replaceAll("[\"']", "$0$0") + "\"";
      return new Fill(column, "nextval('" + sequence + "')", false);
    }
  }

  /** A LIKE that takes more than columns. {@code included} has its words, such as defaults. */
  record Copy(String source, Set<String> included) implements Clause {}

  /** A foreign key. */
  record Reference(String parent, List<String> columns, boolean acts, boolean setsDefault)
      implements Clause {}

  record Check(String expression) implements Clause {}

  /** A constraint that may be checked at commit. */
  record Deferrable() implements Clause {}

  /** The table becomes a partition or an heir of another. */
  record Parent(String child, String parent) implements Clause {}

  /** A partition's, which are computed once. */
  record Bounds(List<Expr> values) implements Clause {}

  /** A view's query. */
  record View(String query) implements Clause {}

  record Policy(String expression) implements Clause {}

  /** {@code timing} holds the keywords that say when it fires, such as before, insert and row. */
  record Trigger(String routine, List<String> timing) implements Clause {}

  /**
   * {@code volatility} is i, s or v. {@code parameters} has their names, among other words, and
   * {@code floats} and {@code decimals} the names and numbers of those that are declared so.
   */
  record Routine(
      String name,
      String language,
      String volatility,
      boolean returnsSet,
      String body,
      List<String> parameters,
      List<String> floats,
      List<String> decimals)
      implements Clause {}
}
