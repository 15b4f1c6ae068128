package reprise.postgres.analysis.generated;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.catalog.Schema;
import reprise.postgres.analysis.catalog.Table;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.effects.OwnWrite;
import reprise.postgres.analysis.footprint.Footprint;
import reprise.postgres.analysis.walk.Insertion;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.raw.Exchange;
import reprise.postgres.sql.parse.Command;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.text.FreshCalls;

/**
 * A write whose {@link FreshCalls} and {@link TriggerClocks} each give a column its whole value, as
 * in {@code SET at = clock_timestamp()}. If its row changes show what they gave, a replay hands
 * that out, and they put nothing in doubt. See journal/cheap-steps.md.
 */
public final class StoredCalls {
  static final String NO_RELATION = "-";
  private static final String CALLS = "calls";
  private static final String CLOCK = "clock";
  private static final int PAGE = 128;

  /** Lets the clock of the database's code run again. */
  public static final ExecutionValues.Given RUNNING_CLOCK =
      new ExecutionValues.Given(NO_RELATION, CLOCK, List.of());

  private static final long TIMESTAMP = 1114;
  private static final Set<Long> FOR_CLOCKS = Set.of(TIMESTAMP, 1184L);
  private static final Set<Long> FOR_UUIDS = Set.of(2950L, 25L, 1043L);
  private static final long SECOND = TimeUnit.SECONDS.toMicros(1);
  private static final long ZONE_STEP = TimeUnit.MINUTES.toMicros(15);

  /** In place of a row of VALUES. */
  private static final int IN_SET = -1;

  private static final int IN_SELECT = -2;

  private record Site(Expr call, String column, long type, int row) {}

  private final OwnWrite write;
  private final List<Site> sites;
  private final List<Site> inTriggers;

  /** The statement's, where the calls' values are known. */
  private final Effects known;

  private StoredCalls(OwnWrite write, List<Site> sites, List<Site> inTriggers, Effects known) {
    this.write = write;
    this.sites = sites;
    this.inTriggers = inTriggers;
    this.known = known;
  }

  /** {@code without} gives the statement's effects without those of some calls. */
  public static @Nullable StoredCalls of(
      Schema schema, Command command, Effects effects, Function<List<Expr>, Effects> without) {
    OwnWrite write = effects.ownWrite;
    if (write == null || !effects.doubts.contains(Doubt.VOLATILE)) {
      return null;
    }
    var own = new Finder(schema, write.table, new ArrayList<>());
    var triggers = new Finder(schema, write.table, new ArrayList<>());
    if (command instanceof Command.Insert insert) {
      own.addRows(insert);
      own.addAssignments(insert.assignments(), effects.writing.listedRows == 1);
      if (insert.onConflict() == Command.OnConflict.FAIL) {
        triggers.addTriggers(Catalog.Trigger.INSERT);
      }
    } else if (command instanceof Command.Change update) {
      own.addAssignments(update.assignments(), effects.result.oneRow);
      triggers.addTriggers(Catalog.Trigger.UPDATE);
    }
    List<Expr> calls =
        Stream.concat(own.sites.stream(), triggers.sites.stream()).map(Site::call).toList();
    if (calls.isEmpty() || own.sites.size() != FreshCalls.in(effects.command).length) {
      return null;
    }
    Effects known = without.apply(calls);
    // A replay stops the clock of all code, so no other may read it.
    return triggers.sites.isEmpty() || !known.doubts.contains(Doubt.VOLATILE)
        ? new StoredCalls(write, own.sites, triggers.sites, known)
        : null;
  }

  /** That of an execution of any statement. It has the values of such calls, if they are known. */
  public static Footprint footprint(
      Schema schema, Effects effects, Exchange call, WritingTransaction writer) {
    StoredCalls calls = effects.storedCalls;
    List<ExecutionValues.Given> given = calls == null ? null : calls.given(call, writer);
    if (calls == null || given == null) {
      return new Footprint(schema, effects, call, writer);
    }
    var footprint = new Footprint(schema, calls.known, call, writer);
    footprint.values.given.addAll(given);
    return footprint;
  }

  /** Whether a step with these values needs {@link FreshCalls#withStandIns}. */
  public static boolean areAmong(List<ExecutionValues.Given> given) {
    return has(given, CALLS);
  }

  /** The same values, with those of the calls in pages as {@code reprise.stored} reads them. */
  public static List<ExecutionValues.Given> inPages(List<ExecutionValues.Given> given) {
    if (!areAmong(given)) {
      return given;
    }
    var paged = new ArrayList<ExecutionValues.Given>();
    for (ExecutionValues.Given it : given) {
      if (!areAmong(List.of(it))) {
        paged.add(it);
        continue;
      }
      for (int from = 0; from < it.values().size(); from += PAGE) {
        List<String> page = it.values().subList(from, Math.min(it.values().size(), from + PAGE));
        paged.add(new ExecutionValues.Given(NO_RELATION, CALLS + from / PAGE, page));
      }
    }
    return paged;
  }

  /** Whether a step with these values must be followed by {@link #RUNNING_CLOCK}. */
  public static boolean stopsClock(List<ExecutionValues.Given> given) {
    return has(given, CLOCK);
  }

  private static boolean has(List<ExecutionValues.Given> given, String name) {
    for (ExecutionValues.Given it : given) {
      if (it.relation().equals(NO_RELATION) && it.column().equals(name)) {
        return true;
      }
    }
    return false;
  }

  /** Null if any call's value is not known. */
  private @Nullable List<ExecutionValues.Given> given(Exchange call, WritingTransaction writer) {
    List<RowChange> changes = write.changes(call, writer).orElse(null);
    if (changes == null) {
      return null;
    }
    var values = new ArrayList<String>(sites.size());
    for (Site site : sites) {
      String value = asInput(value(site, changes), site, call, writer);
      if (value == null) {
        return null;
      }
      values.add(value);
    }
    boolean passedOver = false;
    var clocks = new HashSet<String>();
    for (Site site : inTriggers) {
      for (RowChange change : changes) {
        String cell = change.after().get(site.column);
        if (cell != null && isNoClock(cell, site, call.now, writer.commitMicros())) {
          passedOver = true;
        } else if (cell != null) {
          String value = asInput(cell, site, call, writer);
          if (value == null || (clocks.add(value) && clocks.size() > 1)) {
            return null;
          }
        }
      }
    }
    if (passedOver && clocks.isEmpty()) {
      // No row has this time, so a trigger that now takes its step shows.
      clocks.add(Instant.EPOCH.plus(call.now + 1, ChronoUnit.MICROS).toString());
    }
    var given = new ArrayList<ExecutionValues.Given>(2);
    if (!values.isEmpty()) {
      given.add(new ExecutionValues.Given(NO_RELATION, CALLS, values));
    }
    if (!clocks.isEmpty()) {
      given.add(new ExecutionValues.Given(NO_RELATION, CLOCK, List.copyOf(clocks)));
    }
    return given;
  }

  /**
   * Whether a time lies outside its transaction, so that no trigger there read it off the clock.
   */
  private static boolean isNoClock(String cell, Site site, long began, long committed) {
    if (site.type == TIMESTAMP || began == 0 || committed < began) {
      return false;
    }
    try {
      Instant time = OffsetDateTime.parse(cell.replace(' ', 'T')).toInstant();
      return time.isBefore(Instant.EPOCH.plus(began - SECOND, ChronoUnit.MICROS))
          || time.isAfter(Instant.EPOCH.plus(committed + SECOND, ChronoUnit.MICROS));
    } catch (DateTimeParseException otherEra) {
      return cell.endsWith("infinity") || cell.endsWith("BC");
    }
  }

  private static @Nullable String asInput(
      @Nullable String cell, Site site, Exchange call, WritingTransaction writer) {
    return cell == null || cell.equals(OwnWrite.UNUSED) || site.type != TIMESTAMP
        ? cell
        : instant(cell, call.now, writer.commitMicros());
  }

  /** Null unless the call gave all its rows the same, so that their order does not matter. */
  private @Nullable String value(Site site, List<RowChange> changes) {
    if (site.row >= 0) {
      return changes.size() == known.writing.listedRows && !changes.isEmpty()
          ? proposed(changes.get(site.row), site)
          : null;
    }
    String common = OwnWrite.UNUSED;
    for (RowChange change : changes) {
      if (site.row == IN_SELECT || change.kind() == RowChange.Kind.UPDATE) {
        String value = write.given(change, site.column);
        if (value == null || !(common.equals(OwnWrite.UNUSED) || common.equals(value))) {
          return null;
        }
        common = value;
      }
    }
    return changes.isEmpty() && known.writing.indirect ? null : common;
  }

  private @Nullable String proposed(RowChange change, Site site) {
    List<String> values = write.proposed(List.of(change), site.column);
    return values.isEmpty() ? null : values.getFirst();
  }

  /**
   * The moment within a brief transaction that some time zone shows as this local time, or null. A
   * replay converts it again, so that a changed zone shows.
   */
  private static @Nullable String instant(String local, long began, long committed) {
    try {
      Instant inUtc = LocalDateTime.parse(local.replace(' ', 'T')).toInstant(ZoneOffset.UTC);
      long earliest = began - SECOND;
      long micros =
          earliest
              + Math.floorMod(
                  ChronoUnit.MICROS.between(Instant.EPOCH, inUtc) - earliest, ZONE_STEP);
      return committed - began < 30 * SECOND && micros <= committed + SECOND
          ? Instant.EPOCH.plus(micros, ChronoUnit.MICROS).toString()
          : null;
    } catch (DateTimeParseException otherEra) {
      return null;
    }
  }

  /** Collects sites in the order of the statement's text. */
  private record Finder(Schema schema, Table table, List<Site> sites) {
    void addRows(Command.Insert insert) {
      var insertion = new Insertion(insert, table);
      for (int row = 0; row < insertion.rows.size(); row++) {
        addRow(insertion.rows.get(row), insertion.columns, row);
      }
      if (insert.onConflict() == Command.OnConflict.FAIL
          && insert.rows() instanceof Command.Query query
          && query.isBare()
          && query.body() instanceof Command.Select select
          && !select.distinct()
          && select.distinctOn().isEmpty()
          && select.groups().isEmpty()) {
        List<Expr> values = select.targets().stream().map(Command.Target::value).toList();
        addRow(values, insertion.columns, IN_SELECT);
      }
    }

    void addAssignments(List<Command.Assignment> assignments, boolean once) {
      for (Command.Assignment it : assignments) {
        if (it.columns().size() == 1 && !it.partial()) {
          add(it.value(), it.columns().getFirst(), IN_SET, once);
        }
      }
    }

    void addTriggers(int event) {
      TriggerClocks.of(schema, table, event)
          .forEach((column, it) -> add(it, column, IN_SET, false));
    }

    private void addRow(List<Expr> values, List<String> columns, int row) {
      for (int i = 0; i < Math.min(Insertion.placed(values), columns.size()); i++) {
        add(values.get(i), columns.get(i), row, row >= 0);
      }
    }

    /** {@code once} is true if the text proves that no two rows get the value. */
    private void add(Expr value, String column, int row, boolean once) {
      if (!(value instanceof Expr.Call call) || !call.arguments().isEmpty()) {
        return;
      }
      long type = table.typeOf(column).oid();
      List<Catalog.Routine> own = schema.routines(call.name());
      if (FreshCalls.CLOCKS.contains(call.name())
          ? FOR_CLOCKS.contains(type) && own.isEmpty()
          : FreshCalls.UUIDS.contains(call.name())
              && FOR_UUIDS.contains(type)
              && once
              && own.stream().allMatch(it -> it.language().equals("c"))) {
        sites.add(new Site(call, column, type, row));
      }
    }
  }
}
