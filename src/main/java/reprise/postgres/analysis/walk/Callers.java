package reprise.postgres.analysis.walk;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.CodeEffects;
import reprise.postgres.analysis.tables.Selection.Choice;

/** A statement's calls of the database's own routines, which give their parameters values. */
final class Callers {
  /** {@code names} are those of its last arguments, and {@code code} is all that it runs. */
  record Site(List<Term> arguments, List<String> names, Scope scope, CodeEffects code) {}

  private final Analysis analysis;
  private final Map<String, List<Site>> sites = new HashMap<>(0);

  /** The routines that it may also call in another way, as an operator or an index does. */
  private final Set<String> unseen = new HashSet<>(0);

  Callers(Analysis analysis) {
    this.analysis = analysis;
  }

  void note(String routine, Site site) {
    sites.computeIfAbsent(routine, _ -> new ArrayList<>()).add(site);
  }

  void noteUnseen(String routine) {
    unseen.add(routine);
  }

  @Nullable Choice passedTo(
      String routine, Catalog.Parameter parameter, ValueFinder.Wanted wanted) {
    List<Site> all = sites.get(routine);
    return all == null || unseen.contains(routine)
        ? null
        : ChoiceFinder.either(all, it -> passed(it, parameter, wanted));
  }

  private @Nullable Choice passed(
      Site site, Catalog.Parameter parameter, ValueFinder.Wanted wanted) {
    int unnamed = site.arguments.size() - site.names.size();
    int named = site.names.indexOf(parameter.name());
    if (named < 0 && parameter.place() > unnamed) {
      return null;
    }
    Term argument = site.arguments.get(named < 0 ? parameter.place() - 1 : unnamed + named);
    return argument.sources() == 0 || countsOnlyForItsRows(site, argument)
        ? analysis.selections.choices.values.of(argument, site.scope, wanted)
        : null;
  }

  /** A plan may make a call for a row that it then turns away, and a write shows new values. */
  private boolean countsOnlyForItsRows(Site site, Term argument) {
    return site.code.onlyReads()
        && !(analysis.recurses || analysis.effects.hasEffectsBeyondRows())
        && site.scope.levels().stream()
            .allMatch(it -> (it.bits() & argument.sources()) == 0 || it.parts != null);
  }
}
