package reprise.postgres.analysis.walk;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.effects.ResultFacts;
import reprise.postgres.analysis.tables.Scale;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.tables.ValueType;
import reprise.postgres.sql.parse.Code;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.text.Tokens;
import reprise.sqltext.Token;

/** The {@link Scale}s of a routine's variables and parameters, and of their fields. */
public final class DecimalVariables {
  static final DecimalVariables NONE = new DecimalVariables(false);

  /** By {@code variable}, {@code variable.field} or {@code $1}. Any other is whole. */
  private final Map<String, Scale> scales = new HashMap<>();

  /** The variables whose types fix no scale, so that they have that of their values. */
  private final Set<String> unscaled = new HashSet<>();

  private final Set<String> records = new HashSet<>();

  /** How many steps that set each variable are still to come. A loop may run those earlier. */
  private final Map<String, Integer> pending = new HashMap<>();

  /** Whether its parameters are those of an EXECUTE, which have no declared types. */
  private final boolean dynamic;

  private DecimalVariables(boolean dynamic) {
    this.dynamic = dynamic;
  }

  DecimalVariables(Schema schema, Code code, String routine, @Nullable Table triggeredBy) {
    this(routine.isEmpty());
    for (String parameter : schema.decimalParameters(routine)) {
      scales.put(parameter, parameter.contains(".") ? Scale.UNIFORM : Scale.PASSED);
      scales.putIfAbsent(parameter.replaceFirst("\\..*", ""), Scale.WHOLE);
      unscaled.add(parameter);
    }
    if (triggeredBy != null) {
      addFields("new", ResultFacts.of(triggeredBy));
      addFields("old", ResultFacts.of(triggeredBy));
    }
    code.types().forEach(it -> declare(schema, it.getKey(), it.getValue()));
    code.steps().stream()
        .flatMap(step -> step.targets().stream())
        .forEach(target -> pending.merge(variableIn(target.parts()), 1, Integer::sum));
  }

  /** Takes each step's result, in their order. */
  void assign(List<Expr.Name> targets, ResultFacts rows) {
    List<ValueType> values = List.copyOf(rows.columns().values());
    for (int i = 0; i < targets.size(); i++) {
      String variable = variableIn(targets.get(i).parts());
      pending.merge(variable, -1, Integer::sum);
      if (records.contains(variable) && targets.get(i).parts().size() == 1) {
        addFields(variable, rows);
      } else if (records.contains(variable)) {
        add(String.join(".", targets.get(i).parts()), Scale.UNKNOWN);
      } else if (unscaled.contains(variable)) {
        boolean placed = rows.complete() && values.size() == targets.size();
        add(variable, Scale.ofCast(ValueType.NUMERIC, "", placed ? values.get(i) : rows.anyType()));
      }
    }
  }

  Scale of(List<String> name) {
    if (name.isEmpty()) {
      return Scale.WHOLE;
    }
    String variable = variableIn(name);
    int next = name.indexOf(variable) + 1;
    if ((dynamic && variable.startsWith("$"))
        || ((unscaled.contains(variable) || records.contains(variable))
            && pending.getOrDefault(variable, 0) > 0)) {
      return Scale.UNKNOWN;
    }
    Scale own = scales.getOrDefault(variable, Scale.WHOLE);
    return next < name.size() ? scales.getOrDefault(variable + "." + name.get(next), own) : own;
  }

  /** Those of the parameters that the routine sets, which may be its outputs. */
  List<Scale> ofOutputs(List<String> parameters) {
    return parameters.stream().filter(pending::containsKey).map(it -> of(List.of(it))).toList();
  }

  /** A label may come before a variable's name. */
  private String variableIn(List<String> name) {
    String first = name.getFirst();
    return name.size() > 1 && !isKnown(first) && isKnown(name.get(1)) ? name.get(1) : first;
  }

  private boolean isKnown(String variable) {
    return scales.containsKey(variable) || records.contains(variable);
  }

  private void declare(Schema schema, String variable, Tokens declared) {
    Tokens type = declared.from(declared.is(0, "constant") ? 1 : 0);
    int percent = type.find(0, Set.of("%"));
    int end = Math.min(percent, type.find(0, Set.of("[", "(")));
    String last = type.name(end - 1);
    if (type.is(0, "alias", "for")) {
      // Either name may be set later.
      String other = type.get(type.size() - 1).text();
      add(variable, isKnown(other) || isKnown(last) ? Scale.UNKNOWN : Scale.WHOLE);
    } else if (type.is(percent + 1, "type")) {
      ValueType column = schema.table(type.name(end - 3)).typeOf(last);
      boolean loose = column.is(ValueType.Trait.LOOSE) || (column.oid() == 0 && isKnown(last));
      declare(variable, loose ? null : column.scale());
    } else if (Code.DECIMAL_TYPES.contains(last)) {
      String spelling = type.list().stream().map(Token::text).collect(Collectors.joining(" "));
      declare(
          variable,
          type.is(end, "(") ? Scale.ofCast(ValueType.NUMERIC, spelling, ValueType.PLAIN) : null);
    } else if (schema.hasTable(last)) {
      addFields(variable, ResultFacts.of(schema.table(last)));
    } else if (last.equals("record")) {
      records.add(variable);
    } else if (schema.isComposite(last) || type.is(percent + 1, "rowtype")) {
      add(variable, Scale.UNKNOWN);
    } else {
      declare(variable, Overloads.of(schema, "::" + last, List.of()).scale(Scale.UNIFORM));
    }
  }

  /** With no scale, it has that of its values. */
  private void declare(String variable, @Nullable Scale scale) {
    if (scale == null) {
      unscaled.add(variable);
    }
    add(variable, scale == null ? Scale.NULL : scale);
  }

  private void addFields(String variable, ResultFacts rows) {
    add(variable, rows.anyType().scale());
    rows.columns().forEach((column, type) -> add(variable + "." + column, type.scale()));
  }

  private void add(String name, Scale scale) {
    scales.merge(name, scale, (a, b) -> Scale.either(List.of(a, b)));
  }
}
