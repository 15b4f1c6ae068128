package reprise.postgres.changes.logical;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;

/** What the server says of one capture's slot, its spares and its {@link SlotGuard}. */
record SlotCatalog(Database database, String folder) implements AutoCloseable {
  static final String UNSAFE = Database.script(SlotCatalog.class, "unsafe.sql");

  /** How many bytes of WAL a slot may hold back, and how many it may spill. */
  static final String LIMIT =
      """
      least(nullif(pg_size_bytes(current_setting('max_slot_wal_keep_size')), -1),
        4 * pg_size_bytes(current_setting('max_wal_size')))
      """;

  /** How many slots there are for the capture and for a backup. */
  private static final String ROOM =
      """
      current_setting('max_replication_slots')::int - (
        SELECT count(*) FROM pg_replication_slots
        WHERE NOT slot_name ^@ '%s' AND slot_name !~ '^pg_basebackup_')
      """;

  /** A smart shutdown waits this long for a gateway that stands still. */
  private static final String BETWEEN_LOOKS = "10s";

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

  /**
   * What the slot costs the server.
   *
   * @param end where the WAL ends
   * @param bytes the WAL that it holds back
   * @param room as {@link #ROOM} gives it
   * @param horizons changes when it frees WAL or catalog rows
   */
  record Holding(long end, long bytes, long limit, int room, String horizons) {}

  /** Beside the slot, that takes a spare, its successor, and one for a backup. */
  static String roomForASpare(String slot) {
    return ROOM.formatted(slot) + " >= 4";
  }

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
  void endIfIdle() {
    database.rows("SELECT set_config('idle_session_timeout', ?, false)", BETWEEN_LOOKS);
  }

  /** The spilled bytes that a guard knows to be gone, by its name. Empty if none runs. */
  Optional<Long> freedByGuard() {
    return database
        .column(
            "SELECT coalesce(substring(application_name FROM ' ([0-9]+)$'), '0') FROM"
                + " pg_stat_activity WHERE application_name ^@ ? AND application_name !~ ' off$'"
                + " AND usename = session_user AND state IS DISTINCT FROM 'idle'",
            guardUrl().application())
        .stream()
        .map(Long::valueOf)
        .findFirst();
  }

  boolean hasProcess(int process) {
    return !database.rows("SELECT FROM pg_stat_get_activity(?)", process).isEmpty();
  }

  /** Empty once the slot is gone. */
  Optional<Holding> holding() {
    String query =
        """
        SELECT pg_current_wal_lsn() - '0/0', pg_current_wal_lsn() - restart_lsn, %s, %s,
          (restart_lsn, catalog_xmin)
        FROM pg_replication_slots WHERE slot_name = ? AND restart_lsn IS NOT NULL
        """
            .formatted(LIMIT, ROOM.formatted(name()));
    return database.rows(query, name()).stream()
        .findFirst()
        .map(
            row ->
                new Holding(
                    Long.parseLong(row.get(0)),
                    Long.parseLong(row.get(1)),
                    Long.parseLong(row.get(2)),
                    Integer.parseInt(row.get(3)),
                    row.get(4)));
  }

  /** Whether one more session leaves room for clients, and for a command's seven. */
  boolean hasConnectionsToSpare() {
    return !database
        .rows(
            """
            SELECT FROM pg_roles WHERE rolname = session_user
              AND (rolsuper OR rolconnlimit NOT BETWEEN 0 AND 11)
              AND current_setting('max_connections')::int > 12 + (SELECT sum(numbackends) FROM pg_stat_database)
            """)
        .isEmpty();
  }

  /** A new session, which holds a spare until it is closed or stays idle. Fails without a slot. */
  Database holdCopy() {
    var holder =
        new Database(database.url().withApplication(database.url().application() + " spare"));
    try {
      new SlotCatalog(holder, folder).endIfIdle();
      holder.rows(
          "SELECT pg_copy_logical_replication_slot(?::name, concat(?::text, '_',"
              + " pg_backend_pid())::name, true)",
          name(),
          name());
      return holder;
    } catch (Failure failure) {
      holder.close();
      throw failure;
    }
  }

  /**
   * The server does so as it begins a new slot, which takes no further right. It then waits for the
   * transactions, which is of no use here.
   */
  void logRunningTransactions() {
    database.execute("SET statement_timeout = '500ms'");
    try {
      database.rows(
          "SELECT pg_drop_replication_slot(slot_name)"
              + " FROM pg_create_logical_replication_slot(?::name, 'test_decoding', true)",
          name() + "brief");
    } catch (Failure _) {
      // The error has dropped the slot. A lost connection fails the next statement too.
    }
    database.execute("SET statement_timeout = 0");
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
    return database.text("SELECT " + roomForASpare(name())).equals("t")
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
