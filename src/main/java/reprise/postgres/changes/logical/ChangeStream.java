package reprise.postgres.changes.logical;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import reprise.model.Failure;
import reprise.model.Hashes;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;

/**
 * A test database's row changes, for one thread that keeps none of them. If the server limits the
 * WAL that a slot may hold, its slot outlasts it, so that another command can read on. Otherwise
 * the slot is temporary, since a forgotten one would fill the disk.
 */
public final class ChangeStream implements AutoCloseable {
  private static final String PREFIX = "reprise_written_";

  /** Ends the readers of the slots that meet a condition, and then runs a command on those. */
  private static final String FREE =
      """
      DO $$BEGIN
        FOR try IN 1..1000 LOOP
          PERFORM pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE active AND %1$s;
          EXIT WHEN NOT FOUND;
          PERFORM pg_sleep(0.01);
        END LOOP;
        PERFORM %2$s FROM pg_replication_slots WHERE %1$s;
      END$$
      """;

  private final Database sender;
  private final String owner;
  private final long start;
  private final String marker = PREFIX + UUID.randomUUID();
  private final ChangeParser parser = new ChangeParser();
  private volatile long confirmed;

  private ChangeStream(ServerUrl url, String owner, long start) {
    sender = Database.asWalSender(url);
    this.owner = owner;
    this.start = start;
  }

  /**
   * Gives the changes from now on. It fails if the server allows none, or another transaction there
   * keeps writing for long.
   */
  public static ChangeStream begin(ServerUrl url, String owner) {
    var stream = new ChangeStream(url, owner, 0);
    try {
      boolean unlimited = stream.sender.text("SHOW max_slot_wal_keep_size").equals("-1");
      stream.sender.execute("SET lock_timeout = '5s'");
      stream.sender.execute(
          "CREATE_REPLICATION_SLOT %s %s LOGICAL test_decoding NOEXPORT_SNAPSHOT"
              .formatted(slotOf(owner), unlimited ? "TEMPORARY" : ""));
      return stream;
    } catch (Failure failure) {
      stream.close();
      throw failure;
    }
  }

  public static void takeFromReader(Database database, String owner) {
    database.execute(FREE.formatted(isSlotOf(owner), "true"));
  }

  /** Gives the changes after a mark that is confirmed or later, or all for 0. */
  public static ChangeStream resume(Database database, String owner, long mark) {
    if (database.rows("SELECT FROM pg_replication_slots WHERE " + isSlotOf(owner)).isEmpty()) {
      throw Failure.failed(
          "its slot has ended with the command before, as it does on a server with no"
              + " max_slot_wal_keep_size");
    }
    return new ChangeStream(database.url(), owner, mark);
  }

  /** Drops any stream's slot in these databases of the server. */
  public static void dropSlots(Database server, List<String> databases) {
    drop(
        server,
        "starts_with(slot_name, '%s') AND database = ANY (ARRAY[%s]::name[])"
            .formatted(PREFIX, databases.stream().map(Database::literal).collect(joining(","))));
  }

  /**
   * Returns once it has given each change that was committed before {@link #markEnd}.
   *
   * @param atMark takes the position of each {@link #mark}, which lies between two transactions
   */
  public void read(Consumer<RowChange> visitor, LongConsumer atMark) {
    sender.readSlot(
        slotOf(owner),
        start,
        () -> confirmed,
        (position, bytes) -> {
          String line = new String(bytes.array(), bytes.arrayOffset(), bytes.remaining(), UTF_8);
          if (line.startsWith(RowChange.PREFIX)) {
            visitor.accept(parser.parse(0, line));
          } else if (line.endsWith(marker + " mark")) {
            atMark.accept(position);
          } else {
            return !line.endsWith(marker + " end");
          }
          return true;
        });
  }

  /** Here and below, {@code database} is another connection to the same. */
  public void mark(Database database) {
    // The transaction's commit has the server write the message out.
    database.text(
        "SELECT pg_logical_emit_message(false, 'reprise', ?::text), pg_current_xact_id()",
        marker + " mark");
  }

  public void markEnd(Database database) {
    database.text("SELECT pg_logical_emit_message(true, 'reprise', ?::text)", marker + " end");
  }

  /** Lets the server forget the changes before a mark. Any thread may call it. */
  public void confirm(long mark) {
    confirmed = mark;
  }

  /** Closes it for good. */
  public void drop(Database database) {
    close();
    drop(database, isSlotOf(owner));
  }

  /** For one that has failed, which it also does when another command takes the slot. */
  public void dropUnlessTaken(Database database) {
    drop(database, isSlotOf(owner) + " AND NOT active");
  }

  /** Any thread may call it. */
  @Override
  public void close() {
    sender.abort();
  }

  private static void drop(Database server, String condition) {
    server.execute(FREE.formatted(condition, "pg_drop_replication_slot(slot_name)"));
  }

  private static String isSlotOf(String owner) {
    return "slot_name = " + Database.literal(slotOf(owner));
  }

  private static String slotOf(String owner) {
    return PREFIX + Long.toHexString(Hashes.of(owner));
  }
}
