package reprise.postgres.analysis.walk;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.sql.parse.Code;
import reprise.postgres.sql.parse.Command;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.text.Tokens;

/** What a table's triggers do with the row that fires them. */
public record Triggers(Schema schema, Table table) {
  private static final Expr NULL = new Expr.Constant("null");
  private static final Expr NEW = new Expr.Name(List.of("new"), false);
  private static final Expr OLD = new Expr.Name(List.of("old"), false);
  private static final Set<Expr> ROWS = Set.of(NEW, OLD);
  private static final Map<String, Integer> EVENTS =
      Map.of(
          "INSERT",
          Catalog.Trigger.INSERT,
          "UPDATE",
          Catalog.Trigger.UPDATE,
          "DELETE",
          Catalog.Trigger.DELETE);

  /** The compiled triggers that set no columns but those which their arguments name. */
  private static final Set<String> SET_THEIR_ARGUMENTS =
      Tokens.words(
          "autoinc insert_username lo_manage moddatetime suppress_redundant_updates_trigger"
              + " triggered_change_notification tsvector_update_trigger"
              + " tsvector_update_trigger_column");

  /** The columns that they read. */
  public long used() {
    return used(of(0));
  }

  /** The columns that they read before a row is stored. */
  public long usedEarly() {
    return used(of(Catalog.Trigger.BEFORE)) | used(of(Catalog.Trigger.INSTEAD));
  }

  private long used(List<Catalog.Trigger> triggers) {
    long used = 0;
    for (Catalog.Trigger trigger : triggers) {
      if (isCompiled(trigger) || trigger.seesAllRows()) {
        return Table.ALL;
      }
      for (Code code :
          Stream.concat(code(trigger), Stream.of(schema.sql(trigger.condition()))).toList()) {
        var read = new ArrayList<>(code.leaves());
        returned(code).forEach(read::remove);
        for (Expr leaf : read) {
          used |= leaf instanceof Expr.Name name ? columnsOf(name) : 0;
        }
      }
    }
    return used;
  }

  /** The columns that they may set, in either of the rows that they can return. */
  public long assigned(int event) {
    long assigned = 0;
    for (Catalog.Trigger trigger : of(event | Catalog.Trigger.BEFORE | Catalog.Trigger.ROW)) {
      if (isCompiled(trigger)) {
        boolean known = SET_THEIR_ARGUMENTS.contains(trigger.routine());
        assigned |= known ? table.mask(trigger.arguments()) : Table.ALL;
      }
      for (Code code : code(trigger).toList()) {
        if (returned(code).anyMatch(value -> !value.equals(NULL) && !isRow(value))) {
          return Table.ALL;
        }
        for (Code.Step step : code.steps()) {
          for (Expr.Name target : step.targets()) {
            assigned |= columnsOf(target);
          }
        }
      }
    }
    return assigned;
  }

  /**
   * Whether it may keep its statement from making the change that it is fired for. Any may that is
   * not known to give back just that row.
   */
  public boolean maySkipRow(Catalog.Trigger trigger) {
    return trigger.is(Catalog.Trigger.BEFORE)
        && (isCompiled(trigger)
            || code(trigger)
                .flatMap(it -> it.steps().stream())
                .anyMatch(it -> mayDivert(it, trigger)));
  }

  /** Whether a name in their code may mean a transition table. */
  public boolean mayShadow(String relation) {
    return schema.hasTable(relation)
        && of(0).stream().anyMatch(it -> it.transitionTables().contains(relation));
  }

  private static boolean mayDivert(Code.Step step, Catalog.Trigger trigger) {
    return step.targets().stream().anyMatch(ROWS::contains)
        || returned(step)
            .anyMatch(
                value ->
                    !isRow(value)
                        || (trigger.is(Catalog.Trigger.ROW)
                            && EVENTS.entrySet().stream()
                                .filter(
                                    event ->
                                        trigger.is(event.getValue())
                                            && step.events().contains(event.getKey()))
                                .anyMatch(event -> !isRowOf(event.getValue(), value))));
  }

  /** An insert has no OLD, a delete has no NEW, and an update's OLD undoes it. */
  private static boolean isRowOf(int event, Expr row) {
    List<Expr> choices = row instanceof Expr.Call call ? call.arguments() : List.of(row);
    return switch (event) {
      case Catalog.Trigger.INSERT -> choices.contains(NEW);
      case Catalog.Trigger.DELETE -> choices.contains(OLD);
      default -> choices.getFirst().equals(NEW);
    };
  }

  public boolean maySkipRows() {
    return of(Catalog.Trigger.ROW).stream().anyMatch(this::maySkipRow);
  }

  /**
   * Whether a column of NEW and OLD only ever has the values of the rows that a statement changes.
   *
   * @param handlesConflicts whether that may leave a new row out
   */
  public boolean seeOnlyStored(Catalog.Column column, boolean handlesConflicts) {
    int early = Catalog.Trigger.BEFORE | Catalog.Trigger.ROW | Catalog.Trigger.INSERT;
    return !maySkipRows()
        && !(handlesConflicts && !of(early).isEmpty())
        && of(0).stream().flatMap(this::code).noneMatch(code -> maySet(code, column));
  }

  private boolean maySet(Code code, Catalog.Column column) {
    return code.steps().stream()
        .flatMap(step -> step.targets().stream())
        .anyMatch(target -> (columnsOf(target) & table.bit(column)) != 0);
  }

  /** NEW, OLD, or the first of them that there is. */
  private static boolean isRow(Expr value) {
    return ROWS.contains(value)
        || (value instanceof Expr.Call call
            && call.name().equals("coalesce")
            && ROWS.containsAll(call.arguments()));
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
    return code.steps().stream().flatMap(Triggers::returned);
  }

  private static Stream<Expr> returned(Code.Step step) {
    if (step.use() != Code.Use.RETURN) {
      return Stream.empty();
    }
    return step.command() instanceof Command.Query query
            && query.body() instanceof Command.Select select
        ? select.targets().stream().map(Command.Target::value)
        : Stream.of(Expr.DEFAULT);
  }

  /** The routine's name may come before that of the row. */
  private long columnsOf(Expr.Name name) {
    List<String> parts = name.parts().stream().dropWhile(it -> !it.matches("new|old")).toList();
    if (parts.isEmpty()) {
      return 0;
    }
    return parts.size() == 1 ? Table.ALL : table.maskOrAll(parts.subList(1, 2));
  }
}
