package reprise.postgres.objects;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.postgres.syntax.Command;
import reprise.postgres.syntax.Command.Locking;
import reprise.postgres.syntax.Expr;
import reprise.postgres.syntax.From;

/**
 * Follows {@link Chance} through a FROM clause. The rest of a subquery is analysed without its
 * columns of chance, and those are open to whatever reads them.
 */
final class ChanceInFrom {
  private static final Expr NULL = new Expr.Constant("null");

  private final Chance chance;
  private final Scope scope;
  private final boolean byChance;

  /** The columns that were left out, by their subqueries' aliases. */
  private final Map<String, Set<String>> leftOut = new HashMap<>();

  ChanceInFrom(Chance chance, Scope scope, boolean byChance) {
    this.chance = chance;
    this.scope = scope;
    this.byChance = byChance;
  }

  /** Whether its columns have no say in which rows it has, apart from set-returning functions. */
  static boolean showsEachRow(Command.Select select) {
    return !select.distinct()
        && select.groups().isEmpty()
        && select.having() == null
        && select.windows().isEmpty()
        && select.targets().stream().map(Command.Target::value).noneMatch(Expr::spreads);
  }

  /** Adds the sources to the scope, and tells whether chance picks their rows. */
  boolean follow(List<From> items, @Nullable Expr where) {
    List<From> rest = items.stream().map(this::withoutChance).toList();
    return chance.isIn(
        scope,
        byChance,
        it -> {
          it.sources.from(rest, where, scope, Locking.NONE);
          for (Source source : scope.sources) {
            source.aliases.stream()
                .filter(leftOut::containsKey)
                .forEach(alias -> chance.openNames.put(source, leftOut.get(alias)));
          }
        });
  }

  private From withoutChance(From item) {
    return switch (item) {
      case From.Join(var kind, var left, var right, var on, var using, var natural, var alias)
          when alias.name().isEmpty() ->
          new From.Join(kind, withoutChance(left), withoutChance(right), on, using, natural, alias);
      case From.Derived(Command.Query query, From.Alias alias)
          when query.isBare()
              && !alias.name().isEmpty()
              && alias.columns().isEmpty()
              && query.body() instanceof Command.Select select
              && select.distinctOn().isEmpty()
              && showsEachRow(select) ->
          new From.Derived(
              new Command.Query(
                  query.with(),
                  withoutChance(select, alias.name()),
                  query.order(),
                  query.limits(),
                  query.cutsTies(),
                  query.locking()),
              alias);
      default -> item;
    };
  }

  private Command.Select withoutChance(Command.Select select, String alias) {
    var targets = new ArrayList<Command.Target>();
    for (Command.Target target : select.targets()) {
      Scope level = scope.inner();
      boolean open =
          !target.label().isEmpty()
              && chance.decides(level, it -> it.terms.of(target.value(), level))
              && level.sets == null;
      if (open) {
        chance.isIn(level, true, it -> it.terms.of(target.value(), level));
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
