package reprise.postgres.analysis.effects;

import static reprise.postgres.analysis.effects.Difference.COLUMNS;
import static reprise.postgres.analysis.effects.Difference.LOOKUP_ERROR;
import static reprise.postgres.analysis.effects.Difference.SCHEMA_ERROR;

import java.util.EnumSet;
import java.util.Set;

/** Why a request may not be repeatable, and how its answer can differ for that. */
public enum Doubt {
  UNREPLAYED(
      "reaches outside the database or waits for all sessions, and is not replayed",
      Reach.ANYTHING),
  VOLATILE(
      "calls a function whose result is not recorded, such as random() or clock_timestamp()",
      Reach.VALUE),
  SERVER_STATE("reads the catalog, or the state of the server or of its session", Reach.CATALOG),
  REMOTE(
      "uses a foreign table, an untrusted language or an unknown extension, which a restore cuts"
          + " off",
      Reach.CATALOG),
  UNREADABLE(
      "runs dynamic SQL or a rule, or has a name in another encoding, so its generated values are"
          + " not recorded",
      Reach.CATALOG),
  MATERIALIZED("reads a materialized view, which a restore fills afresh"),
  APPROXIMATE(
      "may search an index that is not known to be exact, which a restore builds afresh",
      Reach.VALUE),
  ARBITRARY(
      "leaves the choice or order of rows to the database, as LIMIT with no total order does",
      Reach.VALUE),
  ROW_ORDER(
      "may return its rows in an order that cannot be checked, so only that order is in doubt",
      Reach.NOTHING),
  BAD_ROW(
      "computes on rows that the plan may skip, so only an error from a row's values is in doubt",
      Reach.MESSAGES),
  MAINTAINS(
      "is a command such as VACUUM, whose time is not known exactly, so only a lock timeout is in"
          + " doubt",
      Reach.NOTHING),
  MET_SCHEMA_CHANGE(
      "is a command such as VACUUM or reads the catalog, and ran while another session changed the"
          + " schema",
      Reach.SCHEMA),
  REDEFINED(
      "ran beside a change of its routines, its rights or the schema, and may have met either"
          + " version",
      Reach.SCHEMA),
  SKIPS_LOCKED("skips or tests locks that other sessions hold", Reach.VALUE),
  GENERATED("stores a generated value that could not be recorded"),
  CURRENT_VALUE("asks for a sequence's current value, whose draw was not recorded"),
  RACED("ran while another session changed what it depends on"),
  RACED_WRITE("wrote while another session changed rows that it had read and not locked"),
  RECOMPUTED(
      "met a row that another session had just changed, and so may have drawn, written or raised"
          + " notices twice"),
  DOUBLED_KEY(
      "may see a unique key twice: in its transaction's own row, and in one that has lost it since"
          + " the snapshot"),
  AFTER_RACE(
      "depends on a write that raced, and is in doubt only if that may have come out differently"),
  CURSOR("fetches from a cursor, or leaves a part of its work undone", Reach.VALUE),
  HIDDEN_STATE(
      "belongs to a session with a temporary table, cursor or lock from before the start",
      Reach.SCHEMA),
  EARLIER_SETTING(
      "may read a custom setting that its session got before the start, and that could not be"
          + " copied",
      Reach.SERVER),
  EARLIER_ZONE(
      "has a time with no zone in a routine or a prepared statement, which its session may have"
          + " read under another time zone or DateStyle"),
  STORED_TIME("casts stored text to a time, from a column that holds a word such as now"),
  BEFORE_BASE(
      "belongs to a transaction that was open at the start, and saw older rows than the base"),
  SCHEMA_CHANGE(
      "creates code or a sequence, whose effects the catalog does not show", Reach.CATALOG),
  DEFERRED(
      "failed at its commit, where other sessions or the order of rows may decide a deferred"
          + " check"),
  CAUGHT_LOOKUP(
      "may catch the error for a tablespace or a subscription, which no restore makes",
      Reach.SCHEMA),
  CAUGHT_CANCEL("may catch its own cancel or timeout, which a replay does not repeat"),
  INHERITED("depends on rows that an undecidable write may have changed"),
  AFTER_UNREPLAYED("may need a role or an index that is not replayed", Reach.SERVER),
  LOST_OBJECT("may need an object that an undecidable request made or dropped", Reach.SCHEMA),
  UNSURE_SETTING(
      "runs under a role, a time zone or another setting that an undecidable request may have set",
      Reach.SCHEMA),
  OFF_THE_LOG(
      "ran on a replica, and may have seen commits that no place in the order has together");

  /** What a cause can alter. */
  private enum Reach {
    /** Nothing that is not judged by a rule of its own. */
    NOTHING,
    MESSAGES,
    /** A made-up value or a choice among rows, which explains no error as well as a change does. */
    VALUE,
    ROWS,
    /** Rows that name objects, and the columns of the server's own views. */
    CATALOG,
    /** Which roles, rights and indexes there are. */
    SERVER,
    /** Which objects there are, of any kind. */
    SCHEMA,
    ANYTHING
  }

  /** Completes the sentence "Each ...". */
  public final String reason;

  private final Reach reach;

  Doubt(String reason) {
    this(reason, Reach.ROWS);
  }

  Doubt(String reason, Reach reach) {
    this.reason = reason;
    this.reach = reach;
  }

  /** The differences that it excuses. */
  public Set<Difference> causes() {
    return switch (reach) {
      case NOTHING -> Set.of();
      case MESSAGES -> Difference.OF_MESSAGES;
      case VALUE -> Difference.ofAValue();
      case ROWS -> Difference.ofRowsAnd();
      case CATALOG -> Difference.ofRowsAnd(COLUMNS, LOOKUP_ERROR);
      case SERVER -> Difference.ofRowsAnd(LOOKUP_ERROR, SCHEMA_ERROR);
      case SCHEMA -> EnumSet.complementOf(EnumSet.of(Difference.SYNTAX_ERROR));
      case ANYTHING -> EnumSet.allOf(Difference.class);
    };
  }
}
