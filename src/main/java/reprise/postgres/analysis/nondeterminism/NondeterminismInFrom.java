package reprise.postgres.analysis.nondeterminism;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.walk.Scope;
import reprise.postgres.analysis.walk.Source;
import reprise.postgres.sql.parse.Command;
import reprise.postgres.sql.parse.Command.Locking;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.parse.From;

/**
 * Follows {@link Nondeterminism} through a FROM clause. The rest of a subquery is analysed without
 * its nondeterministic columns, and those are open to whatever reads them.
 */
final class NondeterminismInFrom {
  private static final Expr NULL = new Expr.Constant("null");

  private final Nondeterminism nondeterminism;
  private final Scope scope;
  private final boolean runVaries;

  /** The columns that were left out, by their subqueries' aliases. */
  private final Map<String, Set<String>> leftOut = new HashMap<>();

  NondeterminismInFrom(Nondeterminism nondeterminism, Scope scope, boolean runVaries) {
    this.nondeterminism = nondeterminism;
    this.scope = scope;
    this.runVaries = runVaries;
  }

  /** Whether its columns have no say in which rows it has, apart from set-returning functions. */
  static boolean showsEachRow(Command.Select select) {
    return !select.distinct()
        && select.groups().isEmpty()
        && select.having() == null
        && select.windows().isEmpty()
        && select.targets().stream().map(Command.Target::value).noneMatch(Expr::spreads);
  }

  /** Adds the sources to the scope, and tells whether nondeterminism picks their rows. */
  boolean follow(List<From> items, @Nullable Expr where) {
    List<From> rest = items.stream().map(this::deterministicPart).toList();
    return nondeterminism.isIn(
        scope,
        runVaries,
        it -> {
          it.sources.from(rest, where, scope, Locking.NONE);
          for (Source source : scope.sources) {
            source.aliases.stream()
                .filter(leftOut::containsKey)
                .forEach(alias -> nondeterminism.openNames.put(source, leftOut.get(alias)));
          }
        });
  }

  private From deterministicPart(From item) {
    return switch (item) {
      case From.Join(var kind, var left, var right, var on, var using, var natural, var alias)
          when alias.name().isEmpty() ->
          new From.Join(
              kind, deterministicPart(left), deterministicPart(right), on, using, natural, alias);
      case From.Derived(Command.Query query, From.Alias alias, boolean lateral)
          when query.isBare()
              && !alias.name().isEmpty()
              && alias.columns().isEmpty()
              && query.body() instanceof Command.Select select
              && select.distinctOn().isEmpty()
              && showsEachRow(select) ->
          new From.Derived(
              new Command.Query(
                  query.with(),
                  deterministicPart(select, alias.name()),
                  query.order(),
                  query.limits(),
                  query.cutsTies(),
                  query.locking()),
              alias,
              lateral);
      default -> item;
    };
  }

  private Command.Select deterministicPart(Command.Select select, String alias) {
    var targets = new ArrayList<Command.Target>();
    for (Command.Target target : select.targets()) {
      Scope level = scope.inner();
      boolean open =
          !target.label().isEmpty()
              && nondeterminism.decides(level, it -> it.terms.of(target.value(), level))
              && level.sets == null;
      if (open) {
        nondeterminism.isIn(level, true, it -> it.terms.of(target.value(), level));
        leftOut.computeIfAbsent(alias, _ -> new HashSet<>()).add(target.label());
      }
      targets.add(open ? new Command.Target(NULL, target.label()) : target);
    }
    return new Command.Select(
        false,
        List.of(),
        targets,
        select.into(),
        select.from(),
        select.where(),
        List.of(),
        false,
        null,
        Map.of());
  }
}
