package reprise.postgres.objects;

/** Why a request may not be repeatable. */
public enum Doubt {
  UNREPLAYED("reaches outside the database or waits for all sessions, and is not replayed"),
  VOLATILE("calls a function whose result is not recorded, such as random() or clock_timestamp()"),
  SERVER_STATE("reads the catalog, or the state of the server or of its session"),
  REMOTE(
      "uses a foreign table, an untrusted language or an unknown extension, which a restore cuts"
          + " off"),
  UNREADABLE(
      "runs dynamic SQL or a rule, or has a name in another encoding, so its generated values are"
          + " not recorded"),
  MATERIALIZED("reads a materialized view, which a restore fills afresh"),
  ARBITRARY(
      "leaves the choice or order of rows to the database, as LIMIT with no total order does"),
  ROW_ORDER("sorts on values that it does not show, and its ties cannot be found"),
  BAD_ROW(
      "computes on rows that the plan may skip, so only an error from a row's values is in doubt"),
  MAINTAINS(
      "is a command such as VACUUM, whose time is not known exactly, so only a lock timeout is in"
          + " doubt"),
  SKIPS_LOCKED("skips or tests locks that other sessions hold"),
  GENERATED("stores a generated value that could not be recorded"),
  CURRENT_VALUE("asks for a sequence's current value, whose draw was not recorded"),
  RACED("ran while another session changed what it depends on"),
  RACED_WRITE("wrote while another session changed rows that it had read and not locked"),
  DOUBLED_KEY(
      "may see a unique key twice: in its transaction's own row, and in one that has lost it since"
          + " the snapshot"),
  AFTER_RACE(
      "depends on a write that raced, and is in doubt only if that may have come out differently"),
  CURSOR("fetches from a cursor, or leaves a part of its work undone"),
  HIDDEN_STATE("belongs to a session with a temporary table, cursor or lock from before the start"),
  SCHEMA_CHANGE("creates code or a sequence, whose effects the catalog does not show"),
  DEFERRED("failed at its commit, on a deferred constraint"),
  INHERITED("depends on rows that an undecidable write may have changed");

  /** Completes the sentence "Each ...". */
  public final String reason;

  Doubt(String reason) {
    this.reason = reason;
  }
}
