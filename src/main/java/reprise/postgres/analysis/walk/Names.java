package reprise.postgres.analysis.walk;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.tables.ValueType;
import reprise.postgres.analysis.tables.ValueType.Trait;
import reprise.postgres.sql.parse.Expr;

/**
 * Resolves a name to a column, a whole row or a variable. It means what the innermost level has for
 * it. Every outer column that it could mean counts as read too, since tables that share a name are
 * one here.
 */
public record Names(Analysis analysis) {
  static final String WHOLE_ROW = "*";
  private static final ValueType VARIABLE = ValueType.PLAIN.with(Trait.VARIES).with(Trait.UNTYPED);

  Term resolve(Expr.Name name, Scope scope) {
    List<String> parts = name.parts();
    if (name.star()) {
      List<Source> sources = starredIn(name, scope);
      sources.forEach(source -> source.use(WHOLE_ROW, scope.picksRows()));
      List<Term> columns = sources.stream().map(it -> it.term(WHOLE_ROW)).toList();
      return columns.isEmpty()
          ? variable(name, scope)
          : Term.of(name, "*", columns, Term.typeFrom(columns));
    }
    String column = parts.getLast();
    Term found =
        parts.size() == 1
            ? column(column, _ -> true, scope)
            : column(column, it -> it.aliases.contains(parts.get(parts.size() - 2)), scope);
    if (found != null && found.field() != null) {
      return isSurely(found.field().source(), parts, scope) ? found : found.over(0);
    }
    // The name of a whole row, or a function of one that is called as if it were a column.
    var row = new Expr.Name(parts.subList(0, Math.max(1, parts.size() - 1)), true);
    if (!starredIn(row, scope).isEmpty()) {
      Term whole = resolve(row, scope);
      return parts.size() == 1 ? whole : analysis.calls.field(name, column, whole, scope);
    }
    if (found != null) {
      return found.withType(analysis.calls.fieldType(found.type(), column));
    }
    // It may be the name that the server gives a subquery's column with no label.
    scope.levels().forEach(level -> level.sources.forEach(Source::useAnyPlace));
    return variable(name, scope);
  }

  /** A variable may have the name too, and a table of another schema may have its table's. */
  private static boolean isSurely(Source source, List<String> parts, Scope scope) {
    Set<String> variables = scope.context.variables();
    return !variables.contains(parts.getFirst())
        && (parts.size() < 2 || !variables.contains(parts.getFirst() + "." + parts.get(1)))
        && (parts.size() < 3 || parts.get(parts.size() - 3).equals(source.schema));
  }

  /** The sources that a star stands for. Those of an outer level count as read whole. */
  public static List<Source> starredIn(Expr.Name star, Scope scope) {
    for (Scope level : star.parts().isEmpty() ? List.of(scope) : scope.levels()) {
      List<Source> named =
          level.sources.stream()
              .filter(it -> star.parts().isEmpty() || it.aliases.contains(star.parts().getLast()))
              .toList();
      for (Source source : level == scope ? List.<Source>of() : named) {
        source.use(WHOLE_ROW, level.picksRows());
        scope.refersTo(level, source);
      }
      if (!named.isEmpty()) {
        return named;
      }
    }
    return List.of();
  }

  private @Nullable Term column(String column, Predicate<Source> named, Scope scope) {
    var meant = new ArrayList<Term>();
    boolean settled = false;
    for (Scope level : scope.levels()) {
      List<Source> sources = level.sources.stream().filter(named).toList();
      boolean listed = sources.stream().anyMatch(it -> it.has(column));
      if (!settled
          && !listed
          && Builtins.SYSTEM_COLUMNS.contains(column)
          && !sources.isEmpty()
          && !(column.equals("xmin")
              && analysis.effects.versions != null
              && !scope.context.nested())) {
        analysis.effects.doubts.add(Doubt.SERVER_STATE);
      }
      for (Source source : sources) {
        if (source.mayHave(column)) {
          source.use(column, level.picksRows());
          if (!settled && (source.has(column) || !listed)) {
            meant.add(source.term(column));
            scope.refersTo(level, source);
          }
        }
      }
      settled |= listed;
    }
    if (meant.size() < 2) {
      return meant.isEmpty() ? null : meant.getFirst();
    }
    // A column of USING, or one of a table whose columns are not known.
    Term first = meant.getFirst();
    ValueType type = meant.stream().map(Term::type).reduce(first.type(), ValueType::or);
    return new Term(
        first.expr(), first.id(), List.of(), Term.sourcesOf(meant), first.field(), type);
  }

  private Term variable(Expr.Name name, Scope scope) {
    Table firing = scope.context.triggeredBy();
    if (firing != null
        && name.parts().equals(List.of("tg_table_schema"))
        && analysis.schema.mayBeTransient(firing.name)) {
      // A temporary schema has the number of its session's slot in its name.
      analysis.effects.doubts.add(Doubt.SERVER_STATE);
    }
    if (firing != null && name.parts().equals(List.of("tg_argv"))) {
      firing.all(Catalog.Relation::triggers).stream()
          .filter(it -> it.routine().equals(scope.context.dynamic().routine()))
          .flatMap(it -> it.argv().stream())
          .forEach(analysis.terms::noteString);
    }
    boolean isTableId = name.parts().equals(List.of("tg_relid")) && !analysis.knows(name, scope);
    return Term.fixed(
        name,
        name.toString(),
        isTableId ? VARIABLE.with(Trait.OBJECT_ID) : scope.context.typeOf(name.parts(), VARIABLE));
  }
}
