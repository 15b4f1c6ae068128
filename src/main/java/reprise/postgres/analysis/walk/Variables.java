package reprise.postgres.analysis.walk;

import static reprise.postgres.analysis.walk.ChoiceFinder.either;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.keys.KeyValues.Family;
import reprise.postgres.analysis.tables.Selection;
import reprise.postgres.analysis.tables.Selection.Choice;
import reprise.postgres.analysis.walk.ValueFinder.Wanted;
import reprise.postgres.sql.parse.Code;
import reprise.postgres.sql.parse.Command;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.parse.Locals;
import reprise.postgres.sql.parse.Locals.Binding;

/**
 * The values that the parameters and variables of a routine or a DO block may have in one
 * statement: all that any call passes and any step assigns, in whatever order those run. Variables
 * that share a name count as one.
 */
public final class Variables {
  /** The server sets these, and a domain's check may follow the code. */
  private static final Pattern SET_BY_SERVER =
      Pattern.compile("found|new|old|sqlstate|sqlerrm|tg_.*|value");

  /** {@code field} is empty for all of a variable. */
  private record Question(String variable, String field, Family family, boolean elements) {}

  private record Answer(@Nullable Choice choice, int steps) {}

  private final Analysis analysis;
  private final Code code;
  private final Locals locals;
  private final Catalog.@Nullable Routine routine;

  /** By the index of a step. */
  private final List<@Nullable QueryResult> results = new ArrayList<>();

  private final Map<Question, Answer> answers = new HashMap<>(0);

  /** {@code routine} is null for a DO block. */
  Variables(Analysis analysis, Code code, Catalog.@Nullable Routine routine) {
    this.analysis = analysis;
    this.code = code;
    this.routine = routine;
    locals = code.locals();
  }

  /** Takes that of each step in turn. */
  void note(@Nullable QueryResult result) {
    results.add(result);
  }

  @Nullable Choice valuesOf(List<String> name, Wanted wanted) {
    boolean labelled = name.size() == 2 && isLabel(name.getFirst());
    if (name.size() > 2
        || (labelled && isVariable(name.getFirst()))
        || (routine != null && routine.signature() == null)
        || (wanted.family() == Family.TEXT && !analysis.schema.catalog().comparesTextExactly())) {
      return null;
    }
    var question =
        new Question(
            labelled ? name.getLast() : name.getFirst(),
            labelled || name.size() == 1 ? "" : name.getLast(),
            wanted.family(),
            wanted.elements());
    ValueFinder finder = finder();
    Answer answer = answers.get(question);
    if (answer == null) {
      // A value that depends on itself may be any.
      answers.put(question, new Answer(null, 0));
      int before = finder.steps;
      answer = new Answer(find(question, wanted.elsewhere()), finder.steps - before);
      answers.put(question, answer);
    } else {
      finder.steps += answer.steps;
    }
    return finder.takeStep() ? answer.choice : null;
  }

  private @Nullable Choice find(Question question, Wanted wanted) {
    Set<String> names = namesOf(question.variable);
    var types = new HashSet<DeclaredType>();
    var sources = new ArrayList<Supplier<@Nullable Choice>>();
    for (Catalog.Parameter it : parameters()) {
      if (names.contains("$" + it.number()) || names.contains(it.name())) {
        types.add(DeclaredType.of(it.type()));
        if (it.place() > 0) {
          sources.add(() -> analysis.callers.passedTo(label(), it, wanted));
        }
      }
    }
    code.types().stream()
        .filter(it -> names.contains(it.getKey()) && !it.getValue().is(0, "alias", "for"))
        .forEach(it -> types.add(DeclaredType.of(it.getValue(), analysis.schema, declared())));
    for (Locals.Counter it : locals.counters) {
      if (names.contains(it.name())) {
        types.add(new DeclaredType.Scalar(Family.INTEGER, false));
        sources.add(() -> counted(it, wanted));
      }
    }
    if (types.size() != 1
        || !Collections.disjoint(names, locals.setUnseen)
        || mayBeReturnedIn(names)
        || names.stream().anyMatch(SET_BY_SERVER.asMatchPredicate())
        || !holds(types.iterator().next(), question.field, wanted)) {
      return null;
    }
    for (int i = 0; i < code.steps().size(); i++) {
      int step = i;
      List<Expr.Name> targets = code.steps().get(i).targets();
      for (int j = 0; j < targets.size(); j++) {
        int place = j;
        if (maySet(step, targets.get(j).parts(), names)) {
          sources.add(() -> assigned(step, place, types.iterator().next(), question.field, wanted));
        }
      }
    }
    return either(sources, Supplier::get);
  }

  private static boolean holds(DeclaredType type, String field, Wanted wanted) {
    return switch (type) {
      case DeclaredType.Scalar(Family family, boolean isArray) ->
          field.isEmpty() && family == wanted.family() && isArray == wanted.elements();
      case DeclaredType.AnyRecord _ -> !field.isEmpty();
      case DeclaredType.Row(_, var columns) ->
          !wanted.elements() && ChoiceFinder.like(columns, field, wanted.column()) != null;
    };
  }

  private boolean maySet(int step, List<String> target, Set<String> names) {
    return (names.contains(target.getFirst())
            || (isLabel(target.getFirst()) && names.contains(target.getLast())))
        && locals.bindings.get(step) != Binding.NONE
        && !locals.passed.containsKey(step);
  }

  private boolean mayBeReturnedIn(Set<String> names) {
    return locals.passed.entrySet().stream()
        .anyMatch(
            it ->
                !Collections.disjoint(names, it.getValue())
                    && !callsWithoutOutputs(code.steps().get(it.getKey()).command()));
  }

  private boolean callsWithoutOutputs(Command command) {
    return command instanceof Command.Wrapped(Command.Query query)
        && query.body() instanceof Command.Select select
        && select.targets().size() == 1
        && select.targets().getFirst().value() instanceof Expr.Call call
        && !analysis.schema.routines(call.name()).isEmpty()
        && analysis.schema.routines(call.name()).stream()
            .map(Catalog.Routine::signature)
            .allMatch(it -> it != null && it.stream().noneMatch(Catalog.Parameter::isReturned));
  }

  /** What a step gives the target in that place. */
  private @Nullable Choice assigned(
      int step, int place, DeclaredType type, String field, Wanted wanted) {
    Binding binding = locals.bindings.get(step);
    QueryResult result = results.get(step);
    List<Expr.Name> targets = code.steps().get(step).targets();
    if (binding == null || result == null || targets.get(place).parts().size() > 1) {
      return null;
    } else if (binding != Binding.COLUMNS) {
      boolean loops = binding == Binding.ELEMENTS;
      return !field.isEmpty() || targets.size() > 1 || (loops && wanted.elements())
          ? null
          : finder().shownBy(result, 0, wanted.ofElements(loops || wanted.elements()));
    }
    int column =
        switch (type) {
          case DeclaredType.Scalar _ -> place;
          case DeclaredType.AnyRecord _ -> targets.size() > 1 ? -1 : result.names.indexOf(field);
          case DeclaredType.Row(var names, _) -> targets.size() > 1 ? -1 : names.indexOf(field);
        };
    return finder().shownBy(result, column, wanted);
  }

  private @Nullable Choice counted(Locals.Counter counter, Wanted wanted) {
    Choice ends =
        either(
            List.of(counter.first(), counter.last()),
            it -> finder().shownBy(results.get(it), 0, wanted));
    return ends == null ? null : new Selection.Series(List.of(ends));
  }

  /** It, and all that may be other names for it. */
  private Set<String> namesOf(String variable) {
    var pairs = new ArrayList<>(locals.aliases);
    parameters().stream()
        .filter(it -> !it.name().isEmpty() && it.number() > 0)
        .forEach(it -> pairs.add(List.of(it.name(), "$" + it.number())));
    var names = new HashSet<>(Set.of(variable));
    for (int known = 0; known < names.size(); ) {
      known = names.size();
      pairs.stream().filter(it -> !Collections.disjoint(it, names)).forEach(names::addAll);
    }
    return names;
  }

  private boolean isLabel(String name) {
    return name.equals(label()) || locals.labels.contains(name);
  }

  private boolean isVariable(String name) {
    return declared().contains(name) || locals.setUnseen.contains(name);
  }

  private Set<String> declared() {
    var names = code.types().stream().map(Map.Entry::getKey).collect(Collectors.toSet());
    parameters().forEach(it -> names.add(it.name()));
    return names;
  }

  private String label() {
    return routine == null ? "" : routine.name();
  }

  private List<Catalog.Parameter> parameters() {
    return routine == null ? List.of() : Objects.requireNonNull(routine.signature());
  }

  private ValueFinder finder() {
    return analysis.selections.choices.values;
  }
}
