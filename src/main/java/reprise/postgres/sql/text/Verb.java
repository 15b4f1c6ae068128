package reprise.postgres.sql.text;

import java.util.Set;

/** The kinds of statement that recording and replay treat differently. */
public enum Verb {
  /** A SELECT that locks nothing. PostgreSQL takes its snapshot at Bind. */
  QUERY,
  /** Any other statement on rows. It takes its snapshots while it runs. */
  DATA,
  COPY,
  /** A schema change, or any statement not named here. */
  SCHEMA,
  /** Commits on its own, and fails if anything came before it in its transaction. */
  MAINTENANCE,
  /** Reaches outside the database, or waits for all other sessions. Never replayed. */
  UNREPLAYED,
  LOCK,
  /** Needs no snapshot and locks nothing, as with SET or FETCH. */
  SESSION,
  /** BEGIN, SET TRANSACTION or an empty statement: replay opens transactions by itself. */
  BEGIN,
  COMMIT,
  ROLLBACK,
  SAVEPOINT,
  RELEASE,
  ROLLBACK_TO,
  TWO_PHASE;

  /** The commands that change rows. */
  public static final Set<String> CHANGES = Tokens.words("insert update delete merge");

  /** The commands that write a table anew, or all tables if they name none. */
  public static final Set<String> REWRITES = Tokens.words("cluster repack");

  public static Verb of(Tokens sql) {
    if (sql.size() == 0) {
      return BEGIN;
    }
    if (Outside.isServerCommand(sql, 0)) {
      return UNREPLAYED;
    }
    return switch (sql.is(0, "(") ? "select" : sql.name(0)) {
      case "select", "values", "table", "with" ->
          sql.hasAny(CHANGES) || sql.locksRows() ? DATA : sql.has("into") ? SCHEMA : QUERY;
      case "insert", "update", "delete", "merge", "call", "execute" -> DATA;
      case "do", "explain", "declare" -> DATA;
      case "copy" -> sql.has("stdin") || sql.has("stdout") ? COPY : UNREPLAYED;
      case "begin", "start" -> BEGIN;
      case "commit", "end" -> sql.is(1, "prepared") ? TWO_PHASE : COMMIT;
      case "rollback", "abort" ->
          sql.is(1, "prepared") ? TWO_PHASE : sql.has("to") ? ROLLBACK_TO : ROLLBACK;
      case "savepoint" -> SAVEPOINT;
      case "release" -> RELEASE;
      case "prepare" -> sql.is(1, "transaction") && !sql.has("as") ? TWO_PHASE : DATA;
      case "set" ->
          sql.is(1, "transaction") || sql.hasAny(Set.of("transaction_isolation")) ? BEGIN : SESSION;
      case "reset", "show", "fetch", "move", "close", "deallocate", "discard" -> SESSION;
      case "listen", "unlisten", "notify" -> SESSION;
      case "lock" -> LOCK;
      case "checkpoint" -> UNREPLAYED;
      case "vacuum", "analyze", "analyse", "cluster" -> MAINTENANCE;
      case "reindex", "repack" -> sql.has("concurrently") ? UNREPLAYED : MAINTENANCE;
      case "create", "alter", "drop" -> sql.has("concurrently") ? UNREPLAYED : SCHEMA;
      default -> SCHEMA;
    };
  }

  /** Whether it takes a snapshot, so that a probe beside it changes nothing. */
  public boolean isProbed() {
    return this == QUERY || this == DATA || this == COPY || this == SCHEMA;
  }

  /** Whether it may commit transactions that no probe can see. */
  public boolean commitsUnseen() {
    return this == MAINTENANCE || this == UNREPLAYED;
  }

  public boolean endsTransaction() {
    return this == COMMIT || this == ROLLBACK;
  }
}
