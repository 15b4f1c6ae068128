package reprise.capture;

import java.util.List;
import reprise.model.TableDigests;
import reprise.model.Touch;

/**
 * Something that a capture or a run does not know, and how far that reaches. A difference that none
 * excuses is a regression.
 *
 * @param detail for people only
 * @param requests the IDs of those that it reaches, in ascending ranges
 * @param tables those whose rows it reaches, by their names in digests, or {@link #EVERY_TABLE}
 */
public record Uncertainty(Cause cause, String detail, List<Range> requests, List<String> tables) {
  /** The last request of a range that lasts to the capture's end. */
  public static final long END = Long.MAX_VALUE;

  public static final List<String> EVERY_TABLE = List.of(Touch.EVERY_TABLE);

  /** It includes both ends. */
  public record Range(long first, long last) {}

  /** What an uncertainty excuses or forbids where it reaches. */
  public enum Effect {
    /** Requests are missing, so the capture is refused. */
    GAP,
    /** Results and rows may differ. */
    DOUBT,
    /** Rows may differ. Each request that uses them says by itself what that excuses. */
    TAINT,
    /** Row changes do not give production's rows, so no slice can begin there. */
    OBSTACLE
  }

  /** The names are stored. */
  public enum Cause {
    /** The gap is from a release that gave no code. */
    UNSTATED_GAP(Effect.GAP),
    ABORTED(Effect.GAP),
    /** A gateway ended, or was cut off, before it sealed its stream. */
    UNSEALED(Effect.GAP),
    /** A gateway served without recording. */
    LATE_GATEWAY(Effect.GAP),
    /** Recording fell behind. */
    OVERFLOW(Effect.GAP),
    /** A client did something that a gateway cannot record. */
    UNRECORDABLE(Effect.GAP),
    /** A commit that no gateway recorded, mostly because it bypassed them. */
    UNRECORDED_COMMIT(Effect.GAP),
    /** Clocks or snapshots contradict each other. */
    DISORDER(Effect.GAP),
    /** Production restarted, crashed or forgot the capture. */
    PRODUCTION_LOST(Effect.GAP),
    /** A part could not be stored, or has no good copy left. */
    DATA_LOST(Effect.GAP),

    /** The doubt is from a release that gave no code. */
    UNSTATED_DOUBT(Effect.DOUBT),
    /** A transaction that bypassed the gateways may have changed anything. */
    POSSIBLE_BYPASS(Effect.DOUBT),
    /** One may have written to tables that the WAL does not show. */
    UNLOGGED_WRITE(Effect.DOUBT),
    SETTINGS_RELOADED(Effect.DOUBT),
    /** The test server crashed during the run, or someone else changed it. */
    TEST_DISTURBED(Effect.DOUBT),
    /** A write failed on a row that production's plan may have skipped. */
    BAD_ROW(Effect.DOUBT),
    /** Production's rows stood in for a write that would have filled added tables or columns. */
    UNFILLED_ADDITIONS(Effect.DOUBT),
    INEXACT_RESTORE(Effect.DOUBT),
    /** An obstacle lies between a stretch's first rows and the digests that would check them. */
    UNVERIFIED_CUT(Effect.DOUBT),
    /** An earlier release ordered the requests by other rules. */
    EARLIER_ORDER(Effect.DOUBT),
    /** Only a new order would have been exact, and the raw streams had been freed. */
    UNSURE_ORDER(Effect.DOUBT),

    UNREPEATABLE_WRITE(Effect.TAINT),

    /** A schema change, a TRUNCATE, or a write that row changes do not show. */
    UNDECODED_CHANGE(Effect.OBSTACLE);

    public final Effect effect;

    Cause(Effect effect) {
      this.effect = effect;
    }
  }

  /** One that reaches everything. */
  public static Uncertainty whole(Cause cause, String detail) {
    return since(1, cause, detail, EVERY_TABLE);
  }

  /** One that lasts from a request to the capture's end. */
  public static Uncertainty since(long request, Cause cause, String detail, List<String> tables) {
    return new Uncertainty(cause, detail, List.of(new Range(request, END)), tables);
  }

  /** The first request that it reaches, or {@link #END}. */
  public long first() {
    return requests.isEmpty() ? END : requests.getFirst().first;
  }

  /** Whether it reaches any request from the first to the last. */
  public boolean reaches(long first, long last) {
    return requests.stream().anyMatch(it -> it.first <= last && first <= it.last);
  }

  public boolean reaches(String table) {
    return tables.contains(TableDigests.tableOf(table)) || tables.contains(Touch.EVERY_TABLE);
  }

  @Override
  public String toString() {
    String when = first() == 1 || first() == END ? "" : "from request " + first() + " on, ";
    return when
        + (tables.contains(Touch.EVERY_TABLE) || tables.isEmpty()
            ? ""
            : "for " + TableDigests.some(tables) + ", ")
        + detail;
  }
}
