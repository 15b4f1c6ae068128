package reprise.postgres.changes.logical;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;

/** What the server says of one capture's slot, its spare and its {@link SlotGuard}. */
record SlotCatalog(Database database, String folder) implements AutoCloseable {
  static final String UNSAFE = Database.script(SlotCatalog.class, "unsafe.sql");

  /** Beside the slot, that takes a spare, its successor, and one for a backup. */
  static final String ROOM_FOR_A_SPARE =
      """
      current_setting('max_replication_slots')::int >= 4 + (
        SELECT count(*) FROM pg_replication_slots
        WHERE NOT slot_name ^@ '%s' AND slot_name !~ '^pg_basebackup_')
      """;

  /**
   * Beside the slot's and the guard's, two senders stay for a backup and two for standbys that come
   * later. Before 14.2, a sender takes only some SQL.
   */
  private static final String GUARD_IS_A_SENDER =
      """
      SELECT NOT has_function_privilege('pg_read_binary_file(text, bigint, bigint)', 'EXECUTE')
        AND current_setting('server_version_num')::int >= 140002
        AND current_setting('max_wal_senders')::int >= 5 + (SELECT count(*) FROM pg_stat_replication)
      """;

  private static final Duration FOR_THE_GUARD = Duration.ofSeconds(10);
  private static final Duration POLL = Duration.ofMillis(10);

  /** A copy of the slot, which can give the commits from {@code position} on. */
  record Spare(String name, long position) {}

  /** Every gateway uses the same, so the server lets only one of them read. */
  String name() {
    return "reprise_%016x"
        .formatted(UUID.nameUUIDFromBytes(folder.getBytes(UTF_8)).getLeastSignificantBits());
  }

  /**
   * Call it once the slot's sender has logged in. A smart shutdown waits for no WAL sender, so a
   * guard that cannot see one coming runs in that.
   */
  Database connectGuard() {
    return database.text(GUARD_IS_A_SENDER).equals("t")
        ? Database.asWalSender(guardUrl())
        : new Database(guardUrl());
  }

  private ServerUrl guardUrl() {
    return database.url().withApplication(database.url().application() + " guard");
  }

  Optional<String> danger() {
    return database.column(UNSAFE, name(), database.url().application()).stream().findFirst();
  }

  boolean isRead() {
    return !database.rows("SELECT FROM pg_replication_slots WHERE slot_name = ?", name()).isEmpty();
  }

  /** Whether a smart shutdown would wait for others than Reprise, as far as its user may see. */
  boolean hasClients() {
    return !database
        .rows(
            "SELECT FROM pg_stat_get_activity(NULL) WHERE backend_type = 'client backend' AND NOT"
                + " application_name ^@ ? LIMIT 1",
            ServerUrl.APPLICATION)
        .isEmpty();
  }

  /** So a gateway that stands still holds up no smart shutdown for ever. */
  void endIfIdleFor(String time) {
    database.rows("SELECT set_config('idle_session_timeout', ?, false)", time);
  }

  /** The guard's process, or 0. */
  int guard() {
    return (int)
        database.number(
            "SELECT coalesce(max(pid), 0) FROM pg_stat_activity"
                + " WHERE application_name = ? AND usename = session_user",
            guardUrl().application());
  }

  boolean isRunning(int process) {
    return !database
        .rows("SELECT FROM pg_stat_get_activity(?) WHERE state IS DISTINCT FROM 'idle'", process)
        .isEmpty();
  }

  Optional<Spare> spare() {
    return database
        .rows(
            "SELECT slot_name, confirmed_flush_lsn - '0/0' FROM pg_replication_slots"
                + " WHERE slot_name ^@ ? AND confirmed_flush_lsn IS NOT NULL ORDER BY 2 DESC",
            name() + "_")
        .stream()
        .findFirst()
        .map(row -> new Spare(row.getFirst(), Long.parseLong(row.getLast())));
  }

  /** Waits for a new guard's first spare. Returns false if it makes none. */
  boolean awaitSpare() {
    return database.text("SELECT " + ROOM_FOR_A_SPARE.formatted(name())).equals("t")
        && await(() -> spare().isPresent());
  }

  /** A server process that waits for a lock does not notice that its client has left. */
  void terminateSender() {
    database.rows(
        "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE slot_name = ?",
        name());
  }

  /** Has the guard end without waiting for another reader. A signal would leave an error logged. */
  void dismissGuard() {
    database.rows(
        "SELECT set_config('application_name', ?, false)", guardUrl().application() + " off");
    await(() -> spare().isEmpty());
  }

  @Override
  public void close() {
    database.close();
  }

  private static boolean await(BooleanSupplier condition) {
    for (long began = System.nanoTime(); !condition.getAsBoolean(); ) {
      if (System.nanoTime() - began > FOR_THE_GUARD.toNanos()) {
        return false;
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
    return true;
  }
}
