package reprise.postgres.analysis.walk;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.Hashes;
import reprise.postgres.analysis.tables.ValueType;
import reprise.postgres.sql.parse.Expr;

/**
 * An expression whose names are resolved. Compare terms by their IDs, never as records.
 *
 * @param id the same for expressions that are the same but for how they name their columns
 * @param operands what its value is a function of, or none if that is not all that it depends on
 * @param sources the bits of the {@link Source}s whose rows it depends on
 * @param field set if it is just a column
 */
public record Term(
    Expr expr, long id, List<Term> operands, long sources, @Nullable Field field, ValueType type) {
  /** A column of one item of a FROM clause. */
  public record Field(Source source, String column) {}

  /** A value that is the same for all rows. */
  static Term fixed(Expr expr, String spelling, ValueType type) {
    return new Term(expr, Hashes.of(spelling), List.of(), 0, null, type);
  }

  /** A function of its operands. */
  static Term of(Expr expr, String operation, List<Term> operands, ValueType type) {
    long id = Hashes.of(operation);
    for (Term operand : operands) {
      id = Hashes.of(id, operand.id);
    }
    return new Term(expr, id, operands, sourcesOf(operands), null, type);
  }

  static long sourcesOf(List<Term> terms) {
    return terms.stream().mapToLong(Term::sources).reduce(0, (a, b) -> a | b);
  }

  /** This value, where it is a function of many rows of those sources. */
  Term over(long rows) {
    return new Term(expr, id, List.of(), sources | rows, null, type);
  }

  Term withType(ValueType other) {
    return new Term(expr, id, operands, sources, field, other);
  }

  /** The symbol of its operator, or empty. */
  public String symbol() {
    return expr instanceof Expr.Operator operator ? operator.symbol() : "";
  }

  public boolean is(ValueType.Trait trait) {
    return type.is(trait);
  }

  /** That of a value which is computed from these in no known way. */
  static ValueType typeFrom(List<Term> operands) {
    return ValueType.computedFrom(operands.stream().map(Term::type));
  }
}
