package reprise.postgres.objects;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import reprise.model.ByteReader;
import reprise.model.Codec;
import reprise.model.Hashes;
import reprise.model.KeyLine;
import reprise.model.Statement;
import reprise.model.Touch;
import reprise.pgtypes.Display;
import reprise.pgwire.Fields;
import reprise.postgres.raw.Exchange;

/** The values of one execution: its keys, and what the database made up for it. */
public final class Values {
  private static final long MAX_LISTED = 10_000;

  /**
   * Values for a replay to hand out in place of new ones.
   *
   * @param relation a sequence or a table
   * @param column the table's column, or empty for a sequence
   * @param values in their order. A sequence counts on from the last.
   */
  public record Given(String relation, String column, List<String> values) {
    public static final Codec<Given> CODEC =
        new Codec<>(
            (it, out) -> out.string(it.relation).string(it.column).list(it.values, Codec.STRING),
            in -> new Given(in.string(), in.string(), in.list(Codec.STRING)));
  }

  public final List<Given> given = new ArrayList<>(0);

  /** Columns that got values which are not known. */
  public final List<Footprint.Cells> unknown = new ArrayList<>(0);

  private final Schema schema;
  private final Effects effects;
  private final Exchange call;
  private final Map<String, long[]> drawn = new HashMap<>();
  private boolean unknownInCode;

  Values(Schema schema, Effects effects, Exchange call) {
    this.schema = schema;
    this.effects = effects;
    this.call = call;
    effects.generated.forEach(call.outcome.failed() ? this::withhold : this::recover);
  }

  /** Whether the statement's own code drew a value that is not known. */
  public boolean isUnknownInCode() {
    return unknownInCode;
  }

  /** Reads of the rows, or of the whole table if any is unknown. */
  List<Touch> rows(Table table, Rows rows) {
    List<Catalog.Column> key = table.key();
    List<Touch> whole = List.of(Touch.wholeTable(Touch.Mode.READ, table.name));
    if (rows instanceof Rows.Range(Rows.Value from, Rows.Value to)) {
      OptionalLong low = number(from, key.getFirst(), 0, 1);
      OptionalLong high = number(to, key.getFirst(), 0, 1);
      return low.isPresent() && high.isPresent() && low.getAsLong() <= high.getAsLong()
          ? List.of(KeyLine.heads(table.name, key.size() > 1, low.getAsLong(), high.getAsLong()))
          : whole;
    }
    if (!(rows instanceof Rows.Keys(List<List<Rows.Value>> keys)) || key.isEmpty()) {
      return whole;
    }
    var touches = new ArrayList<Touch>(keys.size());
    for (int row = 0; row < keys.size(); row++) {
      long head = 0;
      long tail = 0;
      for (int i = 0; i < key.size(); i++) {
        OptionalLong value = number(keys.get(row).get(i), key.get(i), row, keys.size());
        if (value.isEmpty()) {
          return whole;
        }
        head = i == 0 ? value.getAsLong() : head;
        tail = i == 0 ? 0 : Hashes.of(tail, value.getAsLong());
      }
      long position = key.size() == 1 ? head : KeyLine.composite(head, tail);
      touches.add(Touch.row(Touch.Mode.READ, table.name, position));
    }
    return touches;
  }

  /** A column of a type that cannot be compared here counts as always equal. */
  private OptionalLong number(Rows.Value value, Catalog.Column column, int row, int rows) {
    KeyValues.Family family = KeyValues.Family.of(column).orElse(null);
    if (family == null) {
      return OptionalLong.of(0);
    }
    return switch (value) {
      case Rows.Parameter(int index) -> KeyValues.ofArgument(family, call, index);
      case Rows.Literal(String source) -> KeyValues.ofLiteral(family, source);
      case Rows.Drawn(String sequence) -> {
        long[] values = drawn.get(sequence);
        yield values == null || values.length != rows || family != KeyValues.Family.INTEGER
            ? OptionalLong.empty()
            : OptionalLong.of(values[row]);
      }
      case Rows.Unknown _ -> OptionalLong.empty();
    };
  }

  /** What a failed statement drew is lost. It gets spare values, which no row has. */
  private void withhold(Effects.Generated value) {
    schema
        .sequences(value.sequence())
        .forEach(s -> given.add(new Given(s.qualified(), "", List.of())));
  }

  private void recover(Effects.Generated value) {
    Table table = value.table();
    List<Catalog.Sequence> sequences = schema.sequences(value.sequence());
    if (!sequences.isEmpty() && sequences.stream().allMatch(s -> recoverDraws(s, value))) {
      return;
    }
    if (table == null) {
      unknownInCode = true;
      return;
    }
    List<String> returned = returned(value);
    if (!returned.isEmpty() && sequences.size() == 1) {
      given.add(new Given(sequences.getFirst().qualified(), "", returned));
    } else if (!returned.isEmpty() && value.sequence().isEmpty()) {
      given.add(new Given(table.root().orElseThrow().qualified(), value.column(), returned));
    } else if (call.outcome.rowCount() > 0 || effects.indirect) {
      long column = table.mask(List.of(value.column()));
      long derived = table.maskWhere(Catalog.Column::derived);
      unknown.add(
          new Footprint.Cells(Touch.wholeTable(Touch.Mode.AMEND, table.name), column | derived));
    }
  }

  /** One value is known, and so is a run that no other session broke into. */
  private boolean recoverDraws(Catalog.Sequence sequence, Effects.Generated value) {
    Exchange.Draw draw =
        call.draws.stream().filter(d -> d.sequence() == sequence.oid()).findFirst().orElse(null);
    if (draw == null || draw.count() < 0) {
      return false;
    }
    if (draw.count() == 0
        || given.stream().anyMatch(g -> g.relation.equals(sequence.qualified()))) {
      return true;
    }
    long step = sequence.increment();
    long first = draw.last() - (draw.count() - 1) * step;
    boolean unbroken =
        draw.count() == 1
            || draw.before() + step == first
            || (draw.before() == Long.MIN_VALUE && first == step);
    boolean ordered =
        effects.fixedOrder || call.outcome.rowCount() <= 1 || effects.accesses.isEmpty();
    boolean known = unbroken && (ordered || draw.count() == 1);
    if (known || returned(value).isEmpty()) {
      given.add(new Given(sequence.qualified(), "", List.of(Long.toString(first))));
    }
    if (known && draw.count() <= MAX_LISTED) {
      drawn.put(
          sequence.name(), LongStream.iterate(first, v -> v + step).limit(draw.count()).toArray());
    }
    return known;
  }

  /** A column's values for all of the statement's rows, if RETURNING gave them. Otherwise none. */
  private List<String> returned(Effects.Generated value) {
    Table table = value.table();
    Catalog.Relation root = table == null ? null : table.root().orElse(null);
    if (root == null || effects.skipsConflicts || !effects.fixedOrder) {
      return List.of();
    }
    int index =
        root.columns().stream()
            .filter(column -> column.name().equals(value.column()))
            .mapToInt(
                column ->
                    call.origins.indexOf(new Exchange.Origin((int) root.oid(), column.number())))
            .findFirst()
            .orElse(-1);
    var values = new ArrayList<String>();
    for (var rows = new ByteReader(call.outcome.sample()); index >= 0 && rows.hasMore(); ) {
      byte[] cell = Fields.values(rows).get(index);
      if (cell == null) {
        return List.of();
      }
      values.add(
          Statement.isBinary(call.statement.resultFormats(), index)
              ? Display.binary(call.statement.columnTypes().get(index), cell)
              : new String(cell, UTF_8));
    }
    return values.size() == call.outcome.rowCount() ? values : List.of();
  }
}
