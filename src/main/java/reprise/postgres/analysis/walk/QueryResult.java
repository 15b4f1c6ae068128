package reprise.postgres.analysis.walk;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The columns that a query or a RETURNING shows, and the sources that take their rows from it. */
final class QueryResult {
  /** A subquery in FROM, or a use of a view or a WITH query. */
  record Reader(Source source, Scope level) {}

  final Scope scope;
  final List<Term> terms;
  final List<String> names;
  final List<Reader> readers = new ArrayList<>(0);

  /** The write whose RETURNING it is. */
  @Nullable Written written;

  /** {@code old} is true if it returns the rows as they were. */
  record Written(Source target, boolean old) {}

  /**
   * Whether its other rows stay the same without those that have some value in a shown column, and
   * nothing but its result shows that it came to a row.
   */
  boolean passesConditions;

  QueryResult(Scope scope, List<Term> terms, List<String> names) {
    this.scope = scope;
    this.terms = terms;
    this.names = names;
  }
}
