package reprise.postgres.analysis.generated;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.Codec;
import reprise.model.Touch;
import reprise.pgwire.Fields;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.effects.OwnWrite;
import reprise.postgres.analysis.keys.InputText;
import reprise.postgres.analysis.keys.KeyLayout;
import reprise.postgres.analysis.keys.KeyValues;
import reprise.postgres.analysis.keys.RowReach;
import reprise.postgres.analysis.tables.Cells;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.tables.TracedTable;
import reprise.postgres.analysis.walk.OwnWriteFinder;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.analysis.walk.Triggers;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.changes.logical.RowIndex;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Hazards;
import reprise.postgres.sql.text.ReturnedVersions;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;

/** The values of one execution: its keys, and what the database made up for it. */
public final class ExecutionValues {
  private static final long MAX_LISTED = 10_000;
  private static final long MAX_SPELLED_OUT = 50;
  private static final Set<String> AFTER_ITEM = Tokens.words("as from ;");

  /**
   * Values for a replay to hand out in place of new ones.
   *
   * @param relation a sequence or a table
   * @param column the table's column, or empty for a sequence
   * @param values in their order. A sequence counts on from the last, which may be {@code
   *     FIRST:LAST} to say how far production did, or {@code ?} if no value is known. With {@code
   *     =} none is known either, and the statement keeps the values that it draws.
   */
  public record Given(String relation, String column, List<String> values) {
    public static final Codec<Given> CODEC =
        new Codec<>(
            (it, out) -> out.string(it.relation).string(it.column).list(it.values, Codec.STRING),
            in -> new Given(in.string(), in.string(), in.list(Codec.STRING)));
  }

  public final List<Given> given = new ArrayList<>(0);

  /** Columns that got values which are not known. */
  public final List<Cells> unknown = new ArrayList<>(0);

  /** For each sequence that it may have drawn from, whether its values are known. */
  public final Map<String, Boolean> drewKnown = new LinkedHashMap<>(0);

  private final Schema schema;
  private final Effects effects;
  private final Exchange call;
  private final WritingTransaction writer;
  private final Map<String, long[]> drawn = new HashMap<>();
  private boolean unknownInCode;
  private boolean fromLastRows;

  /** Whether it succeeded, and a constraint may turn away the spare values that a replay draws. */
  public boolean sparesMayFail;

  /** Whether a trigger refused its row, and may not do so with a spare value. */
  public boolean sparesMayPass;

  public ExecutionValues(Schema schema, Effects effects, Exchange call, WritingTransaction writer) {
    this.schema = schema;
    this.writer = writer;
    this.effects = effects;
    this.call = call;

    // Sequences come first, since their values may be the keys by which other values are found.
    effects.generation.values.stream()
        .sorted(Comparator.comparing(value -> value.sequence().isEmpty()))
        .forEach(call.outcome.failed() ? this::withhold : this::recover);
    sparesMayFail |= effects.generation.defiesIdentity && !call.outcome.failed();
  }

  /** Whether the statement's own code, or a constraint, gets a value that is not known. */
  public boolean isUnknownInCode() {
    return unknownInCode || sparesMayFail;
  }

  /** Whether a replay gets values for it from the rows at the capture's end. */
  public boolean areFromLastRows() {
    return fromLastRows;
  }

  /** Those that it made and that lasted, if they were recorded. */
  public Optional<List<RowChange>> rowChanges() {
    return writer.changes(call);
  }

  /** The names of the lasting tables whose writes those may lack. */
  public List<String> undecodedTables() {
    RowIndex index = writer.survivors.rowChanges;
    return schema.catalog().relations().stream()
        .filter(it -> it.kind().equals("r"))
        .filter(
            it ->
                index == null
                    || !(index.keys.tables().containsKey(it.qualified())
                        || index.keys.redefined().containsKey(it.qualified())))
        .map(it -> schema.table(it.name()).name)
        .toList();
  }

  /** Whether it gave up its insert, which its result does not show and its row changes do. */
  public boolean insertedNothing() {
    return effects.onlyTriesToInsert()
        && !call.outcome.failed()
        && writer.wroteNoRow(call, effects);
  }

  public boolean hasUnknown(Touch rows, long columns) {
    return !unknown.isEmpty() && unknown.stream().anyMatch(new Cells(rows, columns)::isChangedBy);
  }

  /** Reads of the rows, as narrow as the values that are known allow. */
  public List<Touch> rows(Table table, RowReach rows) {
    return rows(table.name, table.layout(), rows);
  }

  public List<Touch> rows(String line, KeyLayout key, RowReach rows) {
    var touches = new ArrayList<Touch>(1);
    if (rows instanceof RowReach.Range(List<List<RowReach.Value>> prefixes, var low, var high)) {
      prefixes.forEach(it -> touches.add(key.range(line, bound(it, low), bound(it, high))));
    } else if (rows instanceof RowReach.Keys(List<List<RowReach.Value>> keys)) {
      for (List<RowReach.Value> values : keys) {
        int row = touches.size();
        touches.add(
            key.prefix(line, (family, i) -> number(values.get(i), family, row, keys.size())));
      }
    }
    return touches.isEmpty() || touches.stream().anyMatch(Touch::isWholeTable)
        ? List.of(Touch.wholeTable(Touch.Mode.READ, line))
        : touches;
  }

  private BiFunction<KeyValues.Family, Integer, OptionalLong> bound(
      List<RowReach.Value> prefix, RowReach.Value next) {
    return (family, i) ->
        i > prefix.size()
            ? OptionalLong.empty()
            : number(i < prefix.size() ? prefix.get(i) : next, family, 0, 1);
  }

  private OptionalLong number(RowReach.Value value, KeyValues.Family family, int row, int rows) {
    return switch (value) {
      case RowReach.Parameter parameter -> KeyValues.ofArgument(family, call, parameter);
      case RowReach.Literal(String source) -> KeyValues.ofLiteral(family, source);
      case RowReach.Drawn(String sequence) -> {
        long[] values = drawn.get(sequence);
        yield values == null || values.length != rows || family != KeyValues.Family.INTEGER
            ? OptionalLong.empty()
            : OptionalLong.of(values[row]);
      }
      case RowReach.Unknown _ -> OptionalLong.empty();
    };
  }

  /** Values that are not known are replaced by spare ones, which no captured row has. */
  private void withhold(Effects.Generated value) {
    schema.sequences(value.sequence()).forEach(sequence -> give(sequence, value, List.of()));
    noteDraw(value, false);
    Table table = value.table();
    if (table == null) {
      unknownInCode = true;
    } else if (value.sequence().isEmpty()) {
      unknownInCode |= table.mayReject(value.column());
    } else {
      var spares = new SpareValues(schema, table, value.column());
      unknownInCode |= spares.mayChange(call.outcome);
      sparesMayPass |= spares.mayAvoid(call.outcome);
    }
  }

  private void recover(Effects.Generated value) {
    List<Catalog.Sequence> sequences = schema.sequences(value.sequence());
    boolean known =
        value.sequence().isEmpty()
            ? recoverDefault(value)
            : sequences.stream().filter(s -> !recoverDraws(s, value)).toList().isEmpty()
                && !sequences.isEmpty();
    Table table = value.table();
    if (known) {
      return;
    }
    noteDraw(value, false);
    if (table == null) {
      unknownInCode = true;
    } else if (wroteRows()) {
      sparesMayFail |=
          !value.sequence().isEmpty()
              && new SpareValues(schema, table, value.column()).mayChange(call.outcome);
      if (Set.copyOf(proposed(value, false)).equals(Set.of(OwnWrite.UNUSED))) {
        return;
      }
      long columns = table.mask(List.of(value.column())) | table.maskWhere(Catalog.Column::derived);
      // A trigger that reads the value may copy it to any column that it sets.
      var triggers = new Triggers(schema, table);
      columns |= (triggers.used() & columns) == 0 ? 0 : triggers.assigned(Catalog.Trigger.INSERT);
      unknown.add(new Cells(Touch.wholeTable(Touch.Mode.AMEND, table.name), columns));
      if (table.parts.stream().anyMatch(part -> part.kind().equals("v"))) {
        // A view's default ends up in some column of the tables behind it.
        effects.accesses.stream()
            .filter(access -> access.changes() != 0)
            .map(access -> Touch.wholeTable(Touch.Mode.AMEND, access.table().name))
            .forEach(behind -> unknown.add(new Cells(behind, Table.ALL)));
      }
    }
  }

  private void noteDraw(Effects.Generated value, boolean known) {
    if (value.table() == null || !value.sequence().isEmpty()) {
      drewKnown.merge(value.sequence(), known, Boolean::logicalAnd);
    }
  }

  /** One value is known, and so is a run that no other session broke into. */
  private boolean recoverDraws(Catalog.Sequence sequence, Effects.Generated value) {
    Exchange.Draw draw =
        call.draws.stream()
            .filter(probed -> probed.sequence() == sequence.oid() && !sequence.cached())
            .findFirst()
            .orElseGet(() -> unprobed(sequence));
    long step = sequence.increment();
    long first = draw.last() - (draw.count() - 1) * step;
    long before = draw.before() == Long.MIN_VALUE ? 0 : draw.before();
    if (draw.count() == 0) {
      return true;
    }
    noteDraw(value, true);
    if (writer.hasGivenAll(value)) {
      return keepsOrder();
    }
    boolean fillsBounds = draw.count() > 1 && before + step == first;
    if (draw.count() == 1 || (fillsBounds && !refutes(value, first, draw))) {
      writer.noteGiven(value);
      given.add(new Given(sequence.qualified(), "", run(first, step, draw)));
      boolean known = draw.count() == 1 || (keepsOrder() && undidNone(value, draw.count()));
      if (known && draw.count() <= MAX_LISTED) {
        // Sequences of several schemas may have the name.
        drawn.merge(
            sequence.name(),
            LongStream.iterate(first, v -> v + step).limit(draw.count()).toArray(),
            (one, other) -> Arrays.equals(one, other) ? one : new long[0]);
      }
      return known;
    }
    if (fillsBounds) {
      draw = new Exchange.Draw(draw.sequence(), Long.MIN_VALUE, draw.count(), draw.last());
    }
    Table table = value.table();
    List<String> values = shownDraws(value, step, draw);
    if (values.isEmpty() && table != null && effects.generation.drawers(value).size() == 1) {
      values = draw.count() > 0 ? writer.drawn(table, value, draw) : allDraws(table, value, step);
      fromLastRows |= !values.isEmpty();
    }
    writer.noteGiven(value);
    give(sequence, value, values);
    return !values.isEmpty() && keepsOrder();
  }

  private Exchange.Draw unprobed(Catalog.Sequence sequence) {
    boolean ofAnotherTable =
        !sequence.cached()
            && schema.sequences(sequence.name()).size() > 1
            && call.draws.stream()
                .anyMatch(it -> it.sequence() == Hazards.NO_NAMESAKE && it.count() == 0);
    return new Exchange.Draw(sequence.oid(), Long.MIN_VALUE, ofAnotherTable ? 0 : -1, 0);
  }

  /** A short run is spelled out, since a replay takes listed values faster than it counts on. */
  private static List<String> run(long first, long step, Exchange.Draw draw) {
    var values = new ArrayList<String>(1);
    long listed = draw.count() <= MAX_SPELLED_OUT ? draw.count() - 1 : 0;
    for (long i = 0; i < listed; i++) {
      values.add(Long.toString(first + i * step));
    }
    values.add((first + listed * step) + ":" + draw.last());
    return values;
  }

  /**
   * Whether a row has a value outside this run, or else others' draws leave it no room. A gateway's
   * bound proves a false one if it has not heard that the sequence was set back.
   */
  private boolean refutes(Effects.Generated value, long first, Exchange.Draw draw) {
    Table table = value.table();
    Stream<String> shown =
        table == null
            ? selected(draw).stream()
            : showsDraws(table, value) && !effects.generation.given.contains(value)
                ? Stream.concat(
                    returnedIfNew(table, value), writer.insertedCells(table, value.column(), call))
                : Stream.empty();
    LongSummaryStatistics seen = shown.mapToLong(Long::parseLong).summaryStatistics();
    return seen.getMin() < Math.min(first, draw.last())
        || seen.getMax() > Math.max(first, draw.last())
        || (seen.getCount() < draw.count()
            && FalseRuns.mayBeOne(call, draw)
            && writer.survivors.falseRuns.has(draw));
  }

  /** An upsert also returns the rows that it updates. */
  private Stream<String> returnedIfNew(Table table, Effects.Generated value) {
    return effects.count(table, Effects.Mode.UPDATE) == 0 && effects.command.is(0, "insert")
        ? target(table).stream().flatMap(it -> column(resultColumn(it, value.column())).stream())
        : Stream.empty();
  }

  /** Whether each of the draws surely lasted. */
  private boolean undidNone(Effects.Generated value, long count) {
    Table table = value.table();
    if (!effects.generation.mayUndoDraws || table == null) {
      return !effects.generation.mayUndoDraws;
    }
    List<String> names = table.qualifiedNames();
    return !effects.generation.given.contains(value)
        && count
            == rowChanges().orElse(List.of()).stream()
                .filter(it -> it.kind() == RowChange.Kind.INSERT && names.contains(it.table()))
                .count();
  }

  /**
   * All of its draws from a sequence in their order, if its result or its row changes show those of
   * each column that draws from it. Otherwise none.
   */
  private List<String> shownDraws(Effects.Generated value, long step, Exchange.Draw draw) {
    List<Effects.Generated> drawers = effects.generation.drawers(value);
    boolean shared = drawers.size() > 1;
    var all = new ArrayList<String>();
    boolean inOrder = !shared;
    for (Effects.Generated drawer : drawers) {
      Table table = drawer.table();
      if (table == null) {
        return shared ? List.of() : selected(draw);
      }
      List<String> values = shared && !showsDraws(table, drawer) ? List.of() : returned(drawer);
      if (values.isEmpty() && showsDraws(table, drawer)) {
        values = writer.inserted(table, drawer, effects, call);
        inOrder &= !writesOutOfOrder(table);
      }
      if (values.isEmpty()) {
        return List.of();
      }
      all.addAll(values);
    }
    if (draw.count() >= 0 && draw.count() != all.size()) {
      return List.of();
    }
    return inOrder ? all : asDrawn(all, step, draw);
  }

  /** A COPY makes its values row by row, and writes the rows partition by partition. */
  private boolean writesOutOfOrder(Table table) {
    if (effects.verb() != Verb.COPY) {
      return false;
    }
    List<String> names = table.qualifiedNames();
    Stream<String> written =
        rowChanges().map(it -> it.stream().map(RowChange::table)).orElseGet(names::stream);
    return written.filter(names::contains).distinct().limit(2).count() > 1;
  }

  /** A sequence that has cycled does not end at its furthest value. */
  private static List<String> asDrawn(List<String> values, long step, Exchange.Draw draw) {
    var sorted = new ArrayList<>(values);
    sorted.sort(Comparator.comparingLong(it -> Long.parseLong(it) * Long.signum(step)));
    if (draw.count() > 0) {
      Collections.rotate(sorted, -1 - sorted.indexOf(Long.toString(draw.last())));
    }
    return sorted;
  }

  /** A column that is no integer may show a value in another form. */
  private boolean showsDraws(Table table, Effects.Generated value) {
    return schema.sequences(value.sequence()).size() == 1
        && table.maskWhere(
                it -> it.name().equals(value.column()) && KeyValues.Family.INTEGER.has(it.type()))
            != 0;
  }

  /** For draws that no probe saw: the sequence has a cache, or the client may not look at it. */
  private List<String> allDraws(Table table, Effects.Generated value, long step) {
    return (wroteRows() && showsDraws(table, value) ? writer.all(table, value) : List.<String>of())
        .stream()
            .sorted(Comparator.comparingLong(it -> Long.parseLong(it) * Long.signum(step)))
            .toList();
  }

  private boolean recoverDefault(Effects.Generated value) {
    Table table = value.table();
    Catalog.Relation target = table == null ? null : target(table).orElse(null);
    if (table == null || target == null) {
      return false;
    }
    if (wroteNoRowIn(table)) {
      return true;
    }
    if (writer.hasGivenAll(value) || !wroteRows()) {
      return keepsOrder();
    }
    if (effects.generation.given.contains(value)) {
      // A trigger may have changed the value that the row shows, and would do so again.
      return false;
    }
    List<String> values = returned(value);
    values = values.isEmpty() ? writer.inserted(table, value, effects, call) : values;
    values = canBeListed(values) ? values : List.of();
    values = values.isEmpty() ? proposed(value, true) : values;
    boolean shown = !values.isEmpty();
    List<Effects.Access> inserts =
        effects.accesses.stream()
            .filter(access -> access.table() == table && access.mode() == Effects.Mode.INSERT)
            .toList();
    if (values.isEmpty()
        && writer.committed
        && inserts.size() == 1
        && inserts.getFirst().own()
        && !OwnWriteFinder.hidesProposal(schema, effects, table, value.column())) {
      RowReach rows = inserts.getFirst().rows();
      boolean serial =
          rows instanceof RowReach.Keys(var keys)
              && keys.getFirst().getFirst() instanceof RowReach.Drawn;
      values = writer.byKey(table, value.column(), rows(table, rows), serial, effects);
    }
    values = values.isEmpty() ? writer.all(table, value) : values;
    values = shown || canBeListed(values) ? values : List.of();
    fromLastRows |= !shown && !values.isEmpty();
    writer.noteGiven(value);
    given.add(new Given(target.qualified(), value.column(), values));
    for (String copy : WritingTransaction.adopted(table, effects)) {
      given.add(new Given(copy, value.column(), values));
    }
    return values.size() == 1 || (!values.isEmpty() && keepsOrder() && !writesOutOfOrder(table));
  }

  /** Whether its code surely came to no write of that table, as its row changes show. */
  private boolean wroteNoRowIn(Table table) {
    TracedTable traced = table.traced;
    List<RowChange> changes =
        traced == null || !effects.writing.indirect || effects.writing.mayDropRows.contains(table)
            ? null
            : writer.allChanges(call, effects);
    return traced != null
        && changes != null
        && !traced.skipsRows
        && changes.stream().noneMatch(it -> traced.names.contains(it.table()));
  }

  private static boolean canBeListed(List<String> values) {
    return values.stream().allMatch(OwnWrite::canBeListed);
  }

  /**
   * What its own upsert proposed for a column in each row that it changed, or none. With {@code
   * all}, those must be all that it proposed.
   */
  private List<String> proposed(Effects.Generated value, boolean all) {
    OwnWrite write = effects.ownWrite;
    if (write == null
        || write.table != value.table()
        || (all && write.dropsRows && effects.writing.listedRows != call.outcome.rowCount())) {
      return List.of();
    }
    return write.proposed(
        write.changes(call, writer.changes(call)).orElse(List.of()), value.column());
  }

  private boolean wroteRows() {
    return call.outcome.rowCount() > 0 || effects.writing.indirect;
  }

  /** Whether a replay will ask for the values in the order in which production made them. */
  private boolean keepsOrder() {
    return keepsOrder(effects, call);
  }

  static boolean keepsOrder(Effects effects, Exchange call) {
    return !effects.generation.unordered
        && (effects.writing.fixedOrder
            || (call.outcome.rowCount() <= 1 && !mayHaveUnfetchedRows(effects, call))
            || effects.accesses.isEmpty());
  }

  /** A write runs to its end, however few of its rows the client takes. */
  private static boolean mayHaveUnfetchedRows(Effects effects, Exchange call) {
    return call.is(Exchange.Flag.SUSPENDED)
        && effects.changesRows()
        && !effects.givesOneRow()
        && effects.writing.listedRows != call.outcome.rowCount();
  }

  private void give(Catalog.Sequence sequence, Effects.Generated value, List<String> values) {
    // A spare value that goes to setval would use the sequence up.
    String none = value.table() == null && effects.generation.peeksAtSequences ? "=" : "?";
    var ended = new ArrayList<>(values);
    ended.add(ended.isEmpty() ? none : ended.removeLast() + ":" + values.getLast());
    given.add(new Given(sequence.qualified(), "", ended));
  }

  /** A column's values for all of the statement's rows, if RETURNING gave them. Otherwise none. */
  private List<String> returned(Effects.Generated value) {
    Table table = value.table();
    if (table == null || target(table).isEmpty()) {
      return List.of();
    }
    boolean skipped =
        effects.writing.mayDropRows.contains(table)
            && call.outcome.rowCount() != effects.writing.listedRows;
    if (skipped
        || mayHaveUnfetchedRows(effects, call)
        || !effects.writing.fixedOrder
        || effects.count(table, Effects.Mode.INSERT) != 1
        || effects.generation.given.contains(value)
        || OwnWriteFinder.hidesProposal(schema, effects, table, value.column())) {
      return List.of();
    }
    // An insert into a partition or an heir shows that one's columns.
    return column(
        table.parts.stream().mapToInt(it -> resultColumn(it, value.column())).max().orElse(-1));
  }

  /** Of relations that share a name, a lone insert's result tells which it went to. */
  private Optional<Catalog.Relation> target(Table table) {
    List<Catalog.Relation> shown =
        table.root().isPresent()
                || effects.count(table, Effects.Mode.INSERT) != 1
                || !effects.command.is(0, "insert")
            ? List.of()
            : table.parts.stream()
                .filter(
                    part ->
                        part.ancestors().isEmpty()
                            && call.origins.stream().anyMatch(it -> it.table() == (int) part.oid()))
                .toList();
    return table.root().or(() -> shown.stream().findFirst());
  }

  /** A table's column in all rows of the result, if its record has them. Otherwise none. */
  public List<String> shown(Catalog.Relation table, String name) {
    return column(resultColumn(table, name));
  }

  /** Reads of the table's rows in its result. Null unless that shows all of their keys. */
  public @Nullable List<Touch> shownRows(Table table) {
    if (table.key().isEmpty()
        || call.statement.columnTypes().isEmpty()
        || call.is(Exchange.Flag.SUSPENDED)) {
      return null;
    }
    var keys = new ArrayList<List<String>>();
    for (Catalog.Column column : table.key()) {
      int place =
          table.roots().stream().mapToInt(it -> resultColumn(it, column.name())).max().orElse(-1);
      keys.add(column(place));
    }
    var rows = new ArrayList<Touch>();
    for (int i = 0; i < call.outcome.rowCount(); i++) {
      int row = i;
      rows.add(
          table
              .layout()
              .prefix(
                  table.name,
                  (family, column) ->
                      keys.get(column).isEmpty()
                          ? OptionalLong.empty()
                          : KeyValues.ofText(family, keys.get(column).get(row))));
      if (!rows.getLast().isRow()) {
        return null;
      }
    }
    return rows;
  }

  public boolean showsKeyOf(Table table) {
    return table
        .root()
        .filter(root -> !root.key().isEmpty())
        .filter(root -> root.key().stream().allMatch(name -> resultColumn(root, name) >= 0))
        .isPresent();
  }

  /** Where the result shows a table's column, or -1. */
  private int resultColumn(Catalog.Relation table, String name) {
    return table.columns().stream()
        .filter(column -> column.name().equals(name))
        .mapToInt(column -> placeOf(new Exchange.Origin((int) table.oid(), column.number())))
        .findFirst()
        .orElse(-1);
  }

  private int placeOf(Exchange.Origin origin) {
    int first = call.origins.indexOf(origin);
    if (first < 0 || !effects.changesRows() || !ReturnedVersions.mayBeOld(effects.command)) {
      return first;
    }
    return ReturnedVersions.newOnes(effects.command)
        .filter(it -> it < call.origins.size() && call.origins.get(it).equals(origin))
        .findFirst()
        .orElse(-1);
  }

  /** The result of a query that does nothing but draw values. Otherwise none. */
  private List<String> selected(Exchange.Draw draw) {
    Tokens sql = effects.command;
    OptionalLong offset =
        sql.has("setval") ? new ReservedBlock(effects, call).offset() : OptionalLong.empty();
    if (offset.isPresent()) {
      return column(0).stream()
          .map(it -> Long.toString(Long.parseLong(it) - offset.getAsLong()))
          .toList();
    }
    int after = sql.inside(2).size() + 4;
    boolean plain =
        sql.is(0, "select", "nextval")
            && (after == sql.size() || sql.isAny(after, AFTER_ITEM) || draw.count() > 0)
            && call.statement.columnTypes().size() == 1;
    List<String> values = plain ? column(0) : List.of();
    // No probe counts the draws from a sequence with a cache.
    boolean all =
        draw.count() < 0
            ? !sql.from(after).has("nextval") && !sql.has("offset")
            : !values.isEmpty()
                && values.size() == draw.count()
                && values.getLast().equals(Long.toString(draw.last()));
    return all ? values : List.of();
  }

  /** A column of the result, if its record has all of it. */
  private List<String> column(int index) {
    var values = new ArrayList<String>();
    byte[] known = call.keyCells.length > 0 ? call.keyCells : call.outcome.sample();
    for (var rows = new ByteReader(known); index >= 0 && rows.hasMore(); ) {
      byte[] cell = Fields.values(rows).get(index);
      Optional<String> text = cell == null ? Optional.empty() : InputText.of(call, index, cell);
      if (text.isEmpty()) {
        return List.of();
      }
      values.add(text.get());
    }
    return values.size() == call.outcome.rowCount() ? values : List.of();
  }
}
