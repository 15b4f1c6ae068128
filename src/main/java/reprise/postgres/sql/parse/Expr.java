package reprise.postgres.sql.parse;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.postgres.sql.text.Tokens;

/** An expression. Names are folded as the server folds them, and routines lose their schemas. */
public sealed interface Expr {
  /** The keyword, in a row of VALUES or in a SET. */
  Expr DEFAULT = new Constant("default");

  /** Whether an item of a select list or of VALUES stands for all the fields of a row. */
  static boolean spreads(Expr item) {
    return (item instanceof Name name && name.star())
        || (item instanceof Operator field && field.symbol().equals(".*"));
  }

  /** A column, a variable or a whole row. With {@code star}, all the columns under the parts. */
  record Name(List<String> parts, boolean star) implements Expr {}

  /** A number or a string as it was written, or a keyword such as {@code null}. */
  record Constant(String source) implements Expr {
    /** Its value if it is a string, and otherwise empty. */
    public String string() {
      return Tokens.of(source).string(0);
    }

    public boolean isString() {
      return source.endsWith("'") || source.endsWith("$");
    }
  }

  /** {@code number} counts from 1. */
  record Parameter(int number) implements Expr {}

  /**
   * @param type the type's name without its schema, or its first word
   * @param spelling all of its words and symbols, with spaces between them
   */
  record Cast(Expr operand, String type, String spelling) implements Expr {
    /** Whether it has neither modifiers nor array bounds. */
    public boolean isPlain() {
      return !spelling.contains("(") && !isArray();
    }

    public boolean isArray() {
      return spelling.contains("[") || spelling.endsWith(" array");
    }
  }

  /**
   * An operator, or other syntax over operands. The symbol of such syntax is its keywords, as in
   * {@code not between and}, or else {@code row}, {@code array}, {@code []} or a dot and a field.
   */
  record Operator(String symbol, List<Expr> operands) implements Expr {}

  /**
   * A call, also one with syntax of its own such as EXTRACT or CURRENT_DATE.
   *
   * @param names those of its last arguments, which it gives by name
   * @param order an aggregate's ORDER BY, which may be that of WITHIN GROUP
   */
  record Call(
      String name,
      List<Expr> arguments,
      List<String> names,
      boolean distinct,
      List<Expr> order,
      boolean withinGroup,
      List<Expr> filter,
      @Nullable Window window)
      implements Expr {
    Call(String name, List<Expr> arguments) {
      this(name, arguments, List.of(), false, List.of(), false, List.of(), null);
    }
  }

  /**
   * @param base the named window that it refers to, or empty
   * @param countsRows whether its frame is in ROWS, and so tells rows that tie apart
   */
  record Window(
      String base, List<Expr> partition, List<Expr> order, boolean countsRows, List<Expr> bounds) {}

  record Subquery(Kind kind, Command query) implements Expr {
    /** What is made of its rows. */
    public enum Kind {
      ONE_VALUE,
      EXISTS,
      /** They are searched, as by IN and ANY. */
      SET,
      ARRAY
    }
  }
}
