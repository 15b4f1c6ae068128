package reprise.postgres.analysis.walk;

import java.util.ArrayList;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.effects.ResultFacts;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.tables.ValueType;
import reprise.postgres.sql.parse.Command;
import reprise.postgres.sql.parse.Expr;

/** The columns that a query or a RETURNING shows, which ORDER BY and GROUP BY may refer to. */
final class SelectList {
  final List<Term> terms = new ArrayList<>();

  /** Whether all its columns are known, in their places. */
  boolean complete = true;

  private final List<String> names = new ArrayList<>();
  private final Analysis analysis;
  private final Scope scope;
  private final @Nullable PartFinder parts;

  /** How many of its first columns are known to be in their places. */
  private int placed;

  /** {@code merges} is true if a join shows each of some pairs of columns once. */
  SelectList(Analysis analysis, List<Command.Target> targets, boolean merges, Scope scope) {
    this.analysis = analysis;
    parts = scope.parts;
    this.scope = scope;
    for (Command.Target target : targets) {
      if (target.value() instanceof Expr.Name name && name.star()) {
        List<Source> sources = Names.starredIn(name, scope);
        complete &= !sources.isEmpty() && !(merges && sources.size() > 1);
        sources.forEach(this::addAll);
      } else {
        Term term = analysis.terms.of(target.value(), scope);
        complete &= !term.symbol().equals(".*");
        add(
            target.label().isEmpty() ? analysis.columnNames.of(target.value()) : target.label(),
            term);
      }
    }
    analysis.choices.openUnless(!scope.zipsOpenSets);
  }

  QueryResult result() {
    return new QueryResult(scope, terms, names);
  }

  SequencedMap<String, ValueType> columns() {
    return ResultFacts.columns(names, terms.stream().map(Term::type).toList());
  }

  /** An item of ORDER BY or DISTINCT ON, in which a bare name means a shown column first. */
  Term sortItem(Expr item) {
    Term shown = shown(item);
    if (shown == null) {
      return analysis.terms.of(item, scope);
    }
    // What picks a locked row is read before its lock, though it is shown too.
    for (Source source : scope.sources) {
      if (shown.field() instanceof Term.Field(Source own, String column) && own == source) {
        source.use(column, true);
      } else if ((shown.sources() & source.bit) != 0) {
        source.tested = Table.ALL;
      }
    }
    return shown;
  }

  /** An item of GROUP BY, in which a bare name means a source's column first. */
  Term groupItem(Expr item) {
    boolean isColumn =
        item instanceof Expr.Name name
            && scope.sources.stream().anyMatch(it -> it.has(name.parts().getLast()));
    return isColumn ? analysis.terms.of(item, scope) : sortItem(item);
  }

  private @Nullable Term shown(Expr item) {
    if (item instanceof Expr.Constant(String source) && source.matches("[0-9]{1,4}")) {
      int position = Integer.parseInt(source);
      return position > 0 && position <= placed ? picking(position - 1) : anyOf(item);
    }
    if (!(item instanceof Expr.Name(List<String> name, _)) || name.size() != 1) {
      return null;
    }
    int index = names.indexOf(name.getFirst());
    return index < 0 ? null : picking(index);
  }

  private Term picking(int index) {
    if (parts != null) {
      parts.columnDecidesRows(index);
    }
    return terms.get(index);
  }

  private Term anyOf(Expr item) {
    return Term.of(item, "position " + item, terms, Term.typeFrom(terms)).over(0);
  }

  private void addAll(Source source) {
    complete &= source.rows.complete();
    var columns = new ArrayList<>(source.rows.columns().keySet());
    columns.addAll(source.rows.complete() ? List.of() : List.of(Names.WHOLE_ROW));
    for (String column : columns) {
      source.use(column, false);
      add(column, source.term(column));
    }
  }

  private void add(String name, Term term) {
    if (parts != null) {
      parts.isColumn();
    }
    names.add(name);
    terms.add(term);
    placed += complete ? 1 : 0;
  }
}
