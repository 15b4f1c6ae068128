package reprise.postgres.analysis.walk;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.effects.ResultFacts;
import reprise.postgres.sql.parse.Expr;

/** Links a statement's sources and terms to the {@link QueryResult}s that they come from. */
final class QueryResults {
  private final IdentityHashMap<ResultFacts, List<QueryResult>> ofRows = new IdentityHashMap<>();
  private final IdentityHashMap<Term, ResultFacts> ofSubqueries = new IdentityHashMap<>(0);
  private final IdentityHashMap<Term, Term> aggregated = new IdentityHashMap<>(0);

  void note(ResultFacts rows, QueryResult result) {
    ofRows.put(rows, List.of(result));
  }

  /** For VALUES, each row of which counts as a query. */
  ResultFacts noteListed(ResultFacts rows, Scope scope, List<List<Term>> cells) {
    List<String> names = List.copyOf(rows.columns().keySet());
    if (cells.stream()
        .allMatch(
            row ->
                row.size() == names.size()
                    && row.stream().map(Term::expr).noneMatch(Expr::spreads))) {
      ofRows.put(rows, cells.stream().map(row -> new QueryResult(scope, row, names)).toList());
    }
    return rows;
  }

  /** For the rows of a view, or of a UNION or the like, which have their columns in one order. */
  void noteSame(ResultFacts rows, ResultFacts... parts) {
    if (Stream.of(parts)
        .allMatch(it -> ofRows.containsKey(it) && it.columns().size() == rows.columns().size())) {
      ofRows.put(
          rows,
          Stream.of(parts).flatMap(it -> Objects.requireNonNull(ofRows.get(it)).stream()).toList());
    }
  }

  void forget(ResultFacts rows) {
    ofRows.remove(rows);
  }

  ResultFacts renamed(ResultFacts rows, List<String> aliases) {
    ResultFacts renamed = rows.renamed(aliases);
    if (!aliases.isEmpty() && renamed.complete()) {
      noteSame(renamed, rows);
    } else if (!aliases.isEmpty()) {
      ofRows.getOrDefault(rows, List.of()).forEach(it -> it.passesConditions = false);
    }
    return renamed;
  }

  Term noteSubquery(Term subquery, ResultFacts rows) {
    ofSubqueries.put(subquery, rows);
    return subquery;
  }

  Term noteAggregate(Term aggregate, List<Term> arguments) {
    if (arguments.size() == 1) {
      aggregated.put(aggregate, arguments.getFirst());
    }
    return aggregate;
  }

  /** {@code rows} are those that the source gets, under their own names. */
  void read(Source source, Scope level, ResultFacts rows) {
    source.origins = ofRows.getOrDefault(rows, List.of());
    source.origins.forEach(it -> it.readers.add(new QueryResult.Reader(source, level)));
  }

  @Nullable QueryResult of(@Nullable ResultFacts rows) {
    List<QueryResult> all = ofRows.getOrDefault(rows, List.of());
    return all.size() == 1 ? all.getFirst() : null;
  }

  @Nullable QueryResult ofSubquery(Term subquery) {
    return of(ofSubqueries.get(subquery));
  }

  /** The one argument of an aggregate. */
  @Nullable Term aggregatedBy(Term aggregate) {
    return aggregated.get(aggregate);
  }
}
