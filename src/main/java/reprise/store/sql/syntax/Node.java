package reprise.store.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An expression as written. */
public sealed interface Node {
  /** How deep expressions may nest, so that no input can exhaust the stack. */
  int MAX_DEPTH = 250;

  /** A constant. */
  record Constant(Literal literal) implements Node {}

  /** {@code $number}. */
  record Parameter(int number) implements Node {}

  /** A column, with the table or alias before it if one was given. */
  record ColumnName(@Nullable String table, String name) implements Node {}

  /** All columns, or the argument of {@code count(*)}. */
  record Star(@Nullable String table) implements Node {}

  /** The keyword DEFAULT. */
  record Default() implements Node {}

  /** A function or an aggregate. */
  record Call(String name, List<Node> arguments) implements Node {}

  /** Unary plus or minus. */
  record Sign(boolean negative, Node operand) implements Node {}

  /** Arithmetic, a comparison or {@code ||}. */
  record Binary(String operator, Node left, Node right) implements Node {}

  /** AND if {@code all}, and otherwise OR. */
  record Junction(boolean all, List<Node> operands) implements Node {}

  /** NOT. */
  record Not(Node operand) implements Node {}

  /** IS NULL. */
  record IsNull(Node operand) implements Node {}

  /** IN with a list. */
  record In(Node operand, List<Node> items) implements Node {}

  /** A cast in any of its spellings. */
  record Cast(Node operand, TypeName type) implements Node {}
}
