package reprise.postgres.analysis.walk;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.effects.InsertedColumns;
import reprise.postgres.analysis.effects.InsertedColumns.Site;
import reprise.postgres.analysis.effects.MadeValue;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.sql.parse.Code;
import reprise.postgres.sql.parse.Command;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;

/**
 * Finds where a routine inserts a {@link MadeValue} as a column's whole value, and has no other use
 * for it. On its way it may lie in a variable, or in a field of a variable for the table's rows.
 */
public final class InsertSiteFinder {
  private static final Set<Verb> VERBS = Set.of(Verb.QUERY, Verb.DATA, Verb.COPY);

  private final Schema schema;
  private final Code code;
  private final List<Site> sites = new ArrayList<>();

  /** The variables and fields that those take, once for each use. */
  private final List<List<String>> places = new ArrayList<>();

  private InsertSiteFinder(Schema schema, Code code) {
    this.schema = schema;
    this.code = code;
  }

  /** {@code inserts} are all that the statement may run. Null if no value can be handed out. */
  @SuppressWarnings("ReferenceEquality") // Two inserts may look the same.
  static @Nullable InsertedColumns of(
      Schema schema, Effects effects, List<Command.Insert> inserts) {
    if (!VERBS.contains(effects.verb)
        || effects.isObscure()
        || effects.code.runsAtCommit
        || effects.isExclusive()) {
      return null;
    }
    var sites = new ArrayList<Site>();
    for (Catalog.Routine routine : effects.code.routines) {
      List<Site> own = in(schema, routine);
      sites.addAll(
          own.isEmpty() || schema.atStart().routines().contains(routine) ? own : List.of());
    }
    for (Site site : sites) {
      Table table = site.table();
      List<Command.Insert> all =
          inserts.stream().filter(it -> schema.table(it.target().name()) == table).toList();
      boolean alike =
          all.size() == effects.count(table, Effects.Mode.INSERT)
              && all.stream()
                  .allMatch(
                      insert ->
                          sites.stream()
                              .anyMatch(
                                  it -> it.insert() == insert && it.key().equals(site.key())));
      if (!alike
          || !showsAllRows(table, effects)
          || !schema.atStart().relations().containsAll(table.roots())) {
        return null;
      }
    }
    return sites.isEmpty() ? null : new InsertedColumns(sites);
  }

  /** Whether the statement's row changes have each row whose values can matter, as it was made. */
  private static boolean showsAllRows(Table table, Effects effects) {
    return effects.accesses.stream()
            .filter(it -> it.table() == table && it.mode() != Effects.Mode.INSERT)
            .allMatch(it -> it.changes() == 0 && !effects.maySubcommit())
        && !(effects.maySubcommit() && undoneRowsMayShow(table, effects));
  }

  /** A row that a handler undid gets the values of the next that lasted, which code may notice. */
  private static boolean undoneRowsMayShow(Table table, Effects effects) {
    return table.checkedMask() != 0
        || !table.all(Catalog.Relation::triggers).isEmpty()
        || effects.accesses.stream()
            .anyMatch(it -> it.table() == table && (it.uses() & ~Table.EXISTENCE) != 0);
  }

  public static List<Site> in(Schema schema, Catalog.Routine routine) {
    if (!routine.isReadable() || !mayHaveAny(Tokens.of(routine.body()))) {
      return List.of();
    }
    var finder = new InsertSiteFinder(schema, schema.code(routine));
    for (Code.Step step : finder.code.steps()) {
      if (step.command() instanceof Command.Insert insert) {
        finder.add(insert);
      }
    }
    return finder.places.stream()
            .allMatch(it -> Collections.frequency(finder.places, it) == finder.reads(it))
        ? finder.sites
        : List.of();
  }

  /** Whether the routine may use what that insert returns, or how many rows it made. */
  public static boolean mayReadBack(Catalog.Routine routine, Site site) {
    return !site.insert().returning().targets().isEmpty()
        || Tokens.of(routine.body()).hasAny(Tokens.words("found row_count"));
  }

  private static boolean mayHaveAny(Tokens body) {
    return body.has("insert")
        && body.list().stream().anyMatch(it -> MadeValueFinder.isSource(it.name()));
  }

  private void add(Command.Insert insert) {
    Table table = schema.table(insert.target().name());
    var insertion = new Insertion(insert, table);
    List<List<Expr>> rows = rowsOf(insertion).stream().map(it -> spread(it, insertion)).toList();
    if (rows.isEmpty()
        || insert.onConflict() != Command.OnConflict.FAIL
        || !table.storesItsRows()
        || table.all(Catalog.Relation::triggers).stream()
            .anyMatch(
                it ->
                    it.is(Catalog.Trigger.BEFORE | Catalog.Trigger.ROW | Catalog.Trigger.INSERT))) {
      return;
    }
    for (int i = 0; i < insertion.columns.size(); i++) {
      int index = i;
      if (rows.stream().allMatch(row -> index < Insertion.placed(row))) {
        add(insertion, insertion.columns.get(i), rows.stream().map(it -> it.get(index)).toList());
      }
    }
  }

  private void add(Insertion insertion, String column, List<Expr> items) {
    Table table = insertion.table;
    var values = new ArrayList<MadeValue>();
    var taken = new ArrayList<List<String>>();
    for (Expr item : items) {
      MadeValue direct = MadeValueFinder.of(schema, item);
      if (direct != null) {
        values.add(direct);
      } else if (item instanceof Expr.Name(List<String> place, _) && !heldIn(place).isEmpty()) {
        values.addAll(heldIn(place));
        taken.add(place);
      } else {
        return;
      }
    }
    if (values.stream().map(MadeValue::source).distinct().count() == 1
        && MadeValueFinder.fitsColumn(values.getFirst(), table.typeOf(column).oid())
        && !mayRouteRows(table, column)
        && taken.stream().allMatch(it -> keeps(it, values.getFirst(), insertion, column))) {
      places.addAll(taken);
      sites.add(new Site(insertion.insert, table, column, values));
    }
  }

  /** A row has its partition before any trigger sees it. Every unique key has those columns. */
  private static boolean mayRouteRows(Table table, String column) {
    return table.isPartitioned()
        && table.uniqueKeys().stream().allMatch(key -> key.contains(column));
  }

  private static List<List<Expr>> rowsOf(Insertion insertion) {
    return insertion.insert.rows() instanceof Command.Query query
            && query.isBare()
            && query.body() instanceof Command.Select select
            && !select.distinct()
            && select.distinctOn().isEmpty()
            && select.groups().isEmpty()
        ? List.of(select.targets().stream().map(Command.Target::value).toList())
        : insertion.rows;
  }

  /** The fields of a row that is just {@code variable.*}, and otherwise the row itself. */
  private List<Expr> spread(List<Expr> row, Insertion insertion) {
    Expr only = row.size() == 1 && Expr.spreads(row.getFirst()) ? row.getFirst() : null;
    only = only instanceof Expr.Operator fields ? fields.operands().getFirst() : only;
    if (!(only instanceof Expr.Name(List<String> parts, _)) || parts.size() != 1) {
      return row;
    }
    List<String> fields = fieldsOf(parts.getFirst());
    return fields.isEmpty() || fields.size() != insertion.columns.size()
        ? row
        : fields.stream()
            .<Expr>map(it -> new Expr.Name(List.of(parts.getFirst(), it), false))
            .toList();
  }

  /** What a variable or its field is ever assigned. None unless that is all made up, or null. */
  private List<MadeValue> heldIn(List<String> place) {
    if (place.isEmpty() || place.size() > 2) {
      return List.of();
    }
    var held = new ArrayList<MadeValue>();
    for (Code.Step step : code.steps()) {
      for (int i = 0; i < step.targets().size(); i++) {
        if (overlaps(step.targets().get(i).parts(), place)) {
          Expr value = assigned(step, i, place);
          MadeValue made = value == null ? null : MadeValueFinder.of(schema, value);
          if (made != null) {
            held.add(made);
          } else if (!isNull(value)) {
            return List.of();
          }
        }
      }
    }
    return held;
  }

  /**
   * Whether a variable, or a field of the column's own type, surely passes the value on as it is.
   */
  private boolean keeps(List<String> place, MadeValue value, Insertion insertion, String column) {
    Tokens type = typeOf(place.getFirst());
    return type != null
        && (place.size() == 1
            ? MadeValueFinder.fitsVariable(value, type)
            : schema.hasTable(rowTypeIn(type))
                && schema.table(rowTypeIn(type)) == insertion.table
                && place.getLast().equals(column));
  }

  /** What a step gives the place through one of its targets, or null if that is not known. */
  private @Nullable Expr assigned(Code.Step step, int target, List<String> place) {
    if (!(step.command() instanceof Command.Query query)
        || !query.isBare()
        || !(query.body() instanceof Command.Select select)
        || !select.from().isEmpty()
        || select.targets().size() != step.targets().size()
        || select.targets().stream().anyMatch(it -> Expr.spreads(it.value()))) {
      return null;
    }
    Expr value = select.targets().get(target).value();
    List<String> name = step.targets().get(target).parts();
    if (name.equals(place)) {
      return value;
    }
    List<String> fields = fieldsOf(place.getFirst());
    return name.equals(place.subList(0, 1))
            && step.use() == Code.Use.NONE
            && value instanceof Expr.Operator(String symbol, List<Expr> items)
            && symbol.equals("row")
            && Insertion.placed(items) == items.size()
            && items.size() == fields.size()
            && fields.contains(place.getLast())
        ? items.get(fields.indexOf(place.getLast()))
        : null;
  }

  private long reads(List<String> place) {
    return code.leaves().stream()
        .filter(it -> it instanceof Expr.Name name && overlaps(name.parts(), place))
        .count();
  }

  /** Whether a name may mean the place, or its whole row. A label may come before it. */
  private boolean overlaps(List<String> name, List<String> place) {
    if (name.size() > 1 && code.variables().contains(name.get(0) + "." + name.get(1))) {
      return name.get(1).equals(place.getFirst()) || name.get(0).equals(place.getFirst());
    }
    int common = Math.min(name.size(), place.size());
    return common > 0 && name.subList(0, common).equals(place.subList(0, common));
  }

  /** Null unless it is declared once, and no column can take its name. */
  private @Nullable Tokens typeOf(String variable) {
    List<Tokens> types =
        code.types().stream()
            .filter(it -> it.getKey().equals(variable))
            .map(Map.Entry::getValue)
            .toList();
    return types.size() == 1 && code.variables().contains(variable) ? types.getFirst() : null;
  }

  /** None unless the variable holds a table's rows. */
  private List<String> fieldsOf(String variable) {
    Tokens type = typeOf(variable);
    String relation = type == null ? "" : rowTypeIn(type);
    return schema.hasTable(relation) ? schema.table(relation).columnsOf(relation) : List.of();
  }

  /** The last name in {@code schema.name%ROWTYPE}, of which only the name is needed. */
  private static String rowTypeIn(Tokens type) {
    int name = type.is(1, ".") ? 2 : 0;
    return type.size() == name + 1 || (type.size() == name + 3 && type.is(name + 1, "%", "rowtype"))
        ? type.name(name)
        : "";
  }

  private static boolean isNull(@Nullable Expr value) {
    return value instanceof Expr.Constant(String source) && source.equalsIgnoreCase("null");
  }
}
