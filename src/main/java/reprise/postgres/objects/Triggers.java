package reprise.postgres.objects;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import reprise.postgres.syntax.Code;
import reprise.postgres.syntax.Command;
import reprise.postgres.syntax.Expr;

/** What a table's triggers do with the row that fires them. */
record Triggers(Schema schema, Table table) {
  private static final Expr NULL = new Expr.Constant("null");
  private static final Set<Expr> ROWS =
      Set.of(new Expr.Name(List.of("new"), false), new Expr.Name(List.of("old"), false));

  /** The columns that they read. */
  long used() {
    long used = 0;
    for (Catalog.Trigger trigger : of(0)) {
      if (isCompiled(trigger) || trigger.seesAllRows()) {
        return Table.ALL;
      }
      for (Code code :
          Stream.concat(code(trigger), Stream.of(schema.sql(trigger.condition()))).toList()) {
        var read = new ArrayList<>(code.leaves());
        returned(code).forEach(read::remove);
        for (Expr leaf : read) {
          used |= leaf instanceof Expr.Name name ? columnsOf(name, "new|old") : 0;
        }
      }
    }
    return used;
  }

  /** The columns that they may set. A compiled trigger's arguments name those that it fills. */
  long assigned(int event) {
    long assigned = 0;
    for (Catalog.Trigger trigger : of(event | Catalog.Trigger.BEFORE | Catalog.Trigger.ROW)) {
      assigned |= isCompiled(trigger) ? table.mask(trigger.arguments()) : 0;
      for (Code code : code(trigger).toList()) {
        if (returned(code).anyMatch(value -> !value.equals(NULL) && !ROWS.contains(value))) {
          return Table.ALL;
        }
        for (Code.Step step : code.steps()) {
          for (Expr.Name target : step.targets()) {
            assigned |= columnsOf(target, "new");
          }
        }
      }
    }
    return assigned;
  }

  /** A row that a trigger handles in the statement's place is not counted. */
  boolean maySkipRow(Catalog.Trigger trigger) {
    return trigger.is(Catalog.Trigger.BEFORE)
        && (isCompiled(trigger)
            || code(trigger).flatMap(Triggers::returned).anyMatch(NULL::equals));
  }

  private List<Catalog.Trigger> of(int type) {
    return table.all(Catalog.Relation::triggers).stream().filter(it -> it.is(type)).toList();
  }

  /** The server's own routines are not in the catalog. */
  private boolean isCompiled(Catalog.Trigger trigger) {
    List<Catalog.Routine> routines = schema.routines(trigger.routine());
    return routines.isEmpty() || !routines.stream().allMatch(Catalog.Routine::isReadable);
  }

  private Stream<Code> code(Catalog.Trigger trigger) {
    return schema.routines(trigger.routine()).stream()
        .filter(Catalog.Routine::isReadable)
        .map(schema::code);
  }

  private static Stream<Expr> returned(Code code) {
    return code.steps().stream()
        .filter(step -> step.use() == Code.Use.RETURN)
        .flatMap(
            step ->
                step.command() instanceof Command.Query query
                        && query.body() instanceof Command.Select select
                    ? select.targets().stream().map(Command.Target::value)
                    : Stream.of(Expr.DEFAULT));
  }

  private long columnsOf(Expr.Name name, String rows) {
    List<String> parts = name.parts();
    if (parts.isEmpty() || !parts.getFirst().matches(rows)) {
      return 0;
    }
    return parts.size() == 1 ? Table.ALL : table.maskOrAll(parts.subList(1, 2));
  }
}
