package reprise.postgres.analysis.generated;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.Statement;
import reprise.model.Touch;
import reprise.pgwire.Fields;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.effects.LargeObjectUse;
import reprise.postgres.analysis.effects.MadeObjects;
import reprise.postgres.analysis.effects.OwnWrite;
import reprise.postgres.analysis.keys.KeyValues;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.raw.Exchange;
import reprise.postgres.sql.text.NewLargeObject;
import reprise.postgres.sql.text.Tokens;
import reprise.sqltext.Token;

/**
 * Follows a transaction's large objects. They count as the rows of one table, keyed by their OIDs.
 */
public final class LargeObjects {

  private static final Touch ALL = Touch.wholeTable(Touch.Mode.READ, Table.LARGE_OBJECTS);
  private static final String SLOT = "object";
  private static final long OID = 26;

  private final Map<Long, Touch> descriptors = new HashMap<>();

  /**
   * Adds the OIDs of those that a statement made to its values. Returns false if they are unknown.
   */
  public static boolean giveNewOids(
      Effects effects, Exchange call, WritingTransaction writer, ExecutionValues values) {
    if (effects.largeObjects.makingCalls == 0 || call.outcome.failed()) {
      return true;
    }
    List<Integer> places = effects.largeObjects.made.places();
    List<String> oids =
        places.isEmpty()
            ? storedOids(effects, call, writer)
            : places.stream()
                .flatMapToLong(place -> result(call, place).stream())
                .mapToObj(Long::toString)
                .toList();
    boolean known =
        oids.size() == effects.largeObjects.makingCalls
            && oids.size() == NewLargeObject.callsIn(effects.command);
    if (known) {
      values.given.add(new ExecutionValues.Given(StoredCalls.NO_RELATION, SLOT, oids));
    }
    return known;
  }

  /** Takes the transaction's next statement that uses any, and gives a read of them. */
  public Touch usedBy(Effects effects, Exchange call, ExecutionValues values) {
    Tokens sql = effects.command;
    int at = NewLargeObject.loneCallIn(sql);
    String function = at < 0 || sql.inside(at + 1).has("(") ? "" : sql.name(at);
    OptionalLong argument =
        function.isEmpty() ? OptionalLong.empty() : firstArgument(sql.inside(at + 1), call);
    if (LargeObjectUse.BY_DESCRIPTOR.contains(function)) {
      return descriptors.getOrDefault(argument.orElse(-1), ALL);
    } else if (effects.largeObjects.onlyMakesOne()) {
      return object(
          values.given.stream()
              .filter(
                  it -> it.relation().equals(StoredCalls.NO_RELATION) && it.column().equals(SLOT))
              .mapToLong(it -> Long.parseLong(it.values().getFirst()))
              .findAny());
    } else if (function.equals("lo_open")) {
      result(call, 0).ifPresent(it -> descriptors.put(it, object(argument)));
    } else if (effects.largeObjects.hasDescriptors) {
      descriptors.clear();
    }
    return LargeObjectUse.BY_OID.contains(function) ? object(argument) : ALL;
  }

  /** What its own write put into the columns that get them, or into its table's one for OIDs. */
  private static List<String> storedOids(
      Effects effects, Exchange call, WritingTransaction writer) {
    OwnWrite write = effects.ownWrite;
    if (write == null || (call.outcome.rowCount() > 1 && !effects.writing.fixedOrder)) {
      return List.of();
    }
    MadeObjects made = effects.largeObjects.made;
    List<String> columns =
        write.table.all(Catalog.Relation::columns).stream()
            .filter(it -> made.isStored() ? made.isStoredIn(it, write.table) : it.type() == OID)
            .map(Catalog.Column::name)
            .distinct()
            .toList();
    // One row's values are computed in the order of its table's columns.
    return columns.size() > (made.isStored() && call.outcome.rowCount() == 1 ? made.count() : 1)
        ? List.of()
        : write.changes(call, writer.changes(call)).orElse(List.of()).stream()
            // An upsert's update may keep the row's old object.
            .filter(
                it ->
                    it.kind() == RowChange.Kind.INSERT
                        || effects.count(write.table, Effects.Mode.INSERT) == 0)
            .flatMap(
                it -> columns.stream().flatMap(name -> Stream.ofNullable(it.after().get(name))))
            .filter(it -> it.matches("-?\\d{1,10}"))
            .toList();
  }

  private static OptionalLong firstArgument(Tokens arguments, Exchange call) {
    Tokens first = arguments.slice(0, arguments.find(0, Set.of(",")));
    if (first.size() != (first.is(1, "::") ? 3 : 1) || !first.is(0, Token.Kind.PARAMETER)) {
      return OptionalLong.empty();
    }
    int index = Integer.parseInt(first.get(0).text().substring(1)) - 1;
    byte[] value = index >= 0 && index < call.arguments.size() ? call.arguments.get(index) : null;
    return number(
        value, value != null && Statement.isBinary(call.statement.parameterFormats(), index));
  }

  private static OptionalLong number(byte @Nullable [] value, boolean binary) {
    if (value == null || value.length == 0) {
      return OptionalLong.empty();
    }
    return binary
        ? OptionalLong.of(new BigInteger(1, value).longValue())
        : KeyValues.ofText(KeyValues.Family.INTEGER, new String(value, UTF_8).replace("'", ""));
  }

  private static OptionalLong result(Exchange call, int place) {
    if (call.outcome.failed()
        || call.outcome.rowCount() != 1
        || call.outcome.sample().length == 0) {
      return OptionalLong.empty();
    }
    var row = Fields.values(new ByteReader(call.outcome.sample()));
    List<Integer> types = call.statement.columnTypes();
    boolean isText = place < types.size() && KeyValues.Family.TEXT.has(types.get(place));
    return number(
        place < row.size() ? row.get(place) : null,
        !isText && Statement.isBinary(call.statement.resultFormats(), place));
  }

  private static Touch object(OptionalLong oid) {
    return oid.isEmpty()
        ? ALL
        : Touch.row(Touch.Mode.READ, Table.LARGE_OBJECTS, oid.getAsLong() & 0xFFFFFFFFL);
  }
}
