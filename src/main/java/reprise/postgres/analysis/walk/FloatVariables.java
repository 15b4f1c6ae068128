package reprise.postgres.analysis.walk;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.effects.ResultFacts;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.tables.ValueType;
import reprise.postgres.analysis.tables.ValueType.Trait;
import reprise.postgres.sql.parse.Code;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.text.Tokens;

/** Which of a routine's variables and parameters, or of their fields, may hold floats. */
public final class FloatVariables {
  static final FloatVariables NONE = new FloatVariables();

  /** Each is {@code variable}, {@code variable.field} or {@code $1}. */
  private final Set<String> names = new HashSet<>();

  /** The variables that are rows with no table's type, so that only their values show a float. */
  private final Set<String> records = new HashSet<>();

  private FloatVariables() {}

  FloatVariables(
      Schema schema, Code code, Collection<String> parameters, @Nullable Table triggeredBy) {
    names.addAll(parameters);
    if (triggeredBy != null) {
      addFields("new", ResultFacts.of(triggeredBy));
      addFields("old", ResultFacts.of(triggeredBy));
    }
    for (Map.Entry<String, Tokens> declared : code.types()) {
      declare(schema, declared.getKey(), declared.getValue());
    }
  }

  /** A label may come before a variable's name, and further fields after it. */
  private boolean include(List<String> parts) {
    return !names.isEmpty()
        && IntStream.range(0, Math.min(parts.size(), 2))
            .anyMatch(
                i ->
                    names.contains(parts.get(i))
                        || (i + 1 < parts.size()
                            && names.contains(parts.get(i) + "." + parts.get(i + 1))));
  }

  /** Takes each step's result, in their order. */
  public void assign(List<Expr.Name> targets, ResultFacts rows) {
    for (Expr.Name target : targets) {
      String variable = target.parts().getFirst();
      if (records.contains(variable)) {
        addFields(variable, rows);
      }
    }
  }

  private void declare(Schema schema, String variable, Tokens type) {
    int percent = type.find(0, Set.of("%"));
    int end = Math.min(percent, type.find(0, Set.of("[")));
    String last = type.name(end - 1);
    if (type.is(0, "alias", "for")) {
      copy(type.get(type.size() - 1).text(), variable);
      copy(last, variable);
    } else if (type.is(percent + 1, "type")) {
      copy(last, variable);
      if (schema.table(type.name(end - 3)).typeOf(last).holdsFloats()) {
        names.add(variable);
      }
    } else if (type.hasAny(Code.FLOAT_TYPES)
        || ValueType.SHAPES.contains(last)
        || Overloads.of(schema, "::" + last, List.of()).giveOnlyFloats()) {
      names.add(variable);
    } else if (schema.hasTable(last)) {
      addFields(variable, ResultFacts.of(schema.table(last)));
    } else if (last.equals("record")) {
      records.add(variable);
    } else if (schema.isComposite(last)
        || Overloads.of(schema, "::" + last, List.of()).held(ValueType.PLAIN).holdsFloats()) {
      // The catalog does not list a composite type's fields.
      names.add(variable);
    }
  }

  private void copy(String source, String variable) {
    for (String name : new ArrayList<>(names)) {
      if (name.equals(source) || name.startsWith(source + ".")) {
        names.add(variable + name.substring(source.length()));
      }
    }
  }

  private void addFields(String variable, ResultFacts rows) {
    rows.columns()
        .forEach(
            (column, type) -> {
              if (type.holdsFloats()) {
                names.add(rows.complete() ? variable + "." + column : variable);
              }
            });
  }

  /** The type of a name or a parameter, given what is known of it otherwise. */
  ValueType typeOf(List<String> parts, ValueType known) {
    return include(parts) ? known.with(Trait.FLOAT) : known;
  }
}
