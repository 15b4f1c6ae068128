package reprise.store.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An expression as written. */
public sealed interface SyntaxNode {
  /** How deep expressions may nest, so that no input can exhaust the stack. */
  int MAX_DEPTH = 250;

  /** A constant. */
  record Constant(Literal literal) implements SyntaxNode {}

  /** {@code $number}. */
  record Parameter(int number) implements SyntaxNode {}

  /** A column, with the table or alias before it if one was given. */
  record ColumnName(@Nullable String table, String name) implements SyntaxNode {}

  /** All columns, or the argument of {@code count(*)}. */
  record Star(@Nullable String table) implements SyntaxNode {}

  /** The keyword DEFAULT. */
  record Default() implements SyntaxNode {}

  /** A function or an aggregate. */
  record Call(String name, List<SyntaxNode> arguments) implements SyntaxNode {}

  /** Unary plus or minus. */
  record Sign(boolean negative, SyntaxNode operand) implements SyntaxNode {}

  /** Arithmetic, a comparison or {@code ||}. */
  record Binary(String operator, SyntaxNode left, SyntaxNode right) implements SyntaxNode {}

  /** AND if {@code all}, and otherwise OR. */
  record Junction(boolean all, List<SyntaxNode> operands) implements SyntaxNode {}

  /** NOT. */
  record Not(SyntaxNode operand) implements SyntaxNode {}

  /** IS NULL. */
  record IsNull(SyntaxNode operand) implements SyntaxNode {}

  /** IN with a list. */
  record In(SyntaxNode operand, List<SyntaxNode> items) implements SyntaxNode {}

  /** A cast in any of its spellings. */
  record Cast(SyntaxNode operand, TypeName type) implements SyntaxNode {}
}
