package reprise.postgres.analysis.generated;

import static reprise.postgres.analysis.effects.CallSites.IN_SELECT;
import static reprise.postgres.analysis.effects.CallSites.TIMESTAMP;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.effects.CallSites;
import reprise.postgres.analysis.effects.CallSites.Site;
import reprise.postgres.analysis.effects.OwnWrite;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.raw.Exchange;
import reprise.postgres.sql.text.FreshCalls;

/**
 * A write whose {@link FreshCalls} and triggers' clocks each give a column its whole value, as in
 * {@code SET at = clock_timestamp()}. If its row changes show what they gave, a replay hands that
 * out, and they put nothing in doubt. See journal/cheap-steps.md.
 */
public final class StoredCalls {
  static final String NO_RELATION = "-";
  private static final String CALLS = "calls";
  private static final String CLOCK = "clock";
  private static final int PAGE = 128;

  /** Lets the clock of the database's code run again. */
  public static final ExecutionValues.Given RUNNING_CLOCK =
      new ExecutionValues.Given(NO_RELATION, CLOCK, List.of());

  private static final long SECOND = TimeUnit.SECONDS.toMicros(1);
  private static final long ZONE_STEP = TimeUnit.MINUTES.toMicros(15);

  private StoredCalls() {}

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
  public static @Nullable List<ExecutionValues.Given> given(
      CallSites sites, Exchange call, WritingTransaction writer) {
    OwnWrite write = sites.write();
    if (write == null) {
      return List.of();
    }
    List<RowChange> changes = write.changes(call, writer.changes(call)).orElse(null);
    if (changes == null) {
      return null;
    }
    var values = new ArrayList<String>(sites.own().size());
    for (Site site : sites.own()) {
      String value = asInput(value(sites, write, site, changes), site, call, writer);
      if (value == null) {
        return null;
      }
      values.add(value);
    }
    boolean passedOver = false;
    var clocks = new HashSet<String>();
    for (Site site : sites.inTriggers()) {
      for (RowChange change : changes) {
        String cell = change.after().get(site.column());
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
    if (site.type() == TIMESTAMP || began == 0 || committed < began) {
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
    return cell == null || cell.equals(OwnWrite.UNUSED) || site.type() != TIMESTAMP
        ? cell
        : instant(cell, call.now, writer.commitMicros());
  }

  /** Null unless the call gave all its rows the same, so that their order does not matter. */
  private static @Nullable String value(
      CallSites sites, OwnWrite write, Site site, List<RowChange> changes) {
    if (site.row() >= 0) {
      return changes.size() == sites.known().writing.listedRows && !changes.isEmpty()
          ? proposed(write, changes.get(site.row()), site)
          : null;
    }
    String common = OwnWrite.UNUSED;
    for (RowChange change : changes) {
      if (site.row() == IN_SELECT || change.kind() == RowChange.Kind.UPDATE) {
        String value = write.given(change, site.column());
        if (value == null || !(common.equals(OwnWrite.UNUSED) || common.equals(value))) {
          return null;
        }
        common = value;
      }
    }
    return changes.isEmpty() && sites.known().writing.indirect ? null : common;
  }

  private static @Nullable String proposed(OwnWrite write, RowChange change, Site site) {
    List<String> values = write.proposed(List.of(change), site.column());
    return values.isEmpty() ? null : values.getFirst();
  }

  /**
   * The moment within a brief transaction that some time zone shows as this local time, or null. A
   * replay converts it again, so that a changed zone shows.
   */
  static @Nullable String instant(String local, long began, long committed) {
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
}
