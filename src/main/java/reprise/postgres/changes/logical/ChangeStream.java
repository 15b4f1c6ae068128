package reprise.postgres.changes.logical;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.UUID;
import java.util.function.Consumer;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;

/**
 * A database's row changes from now on, for one thread that keeps none of them. Its slot is
 * temporary, and ends with it.
 */
public final class ChangeStream implements AutoCloseable {
  private final Database sender;
  private final String name = "reprise_written_" + UUID.randomUUID().toString().replace("-", "");
  private final ChangeParser parser = new ChangeParser();

  /** It fails if the server allows none, or another transaction there keeps writing for long. */
  public ChangeStream(ServerUrl url) {
    sender = Database.asWalSender(url);
    try {
      sender.execute("SET lock_timeout = '5s'");
      sender.execute(
          "CREATE_REPLICATION_SLOT %s TEMPORARY LOGICAL test_decoding NOEXPORT_SNAPSHOT"
              .formatted(name));
    } catch (Failure failure) {
      sender.close();
      throw failure;
    }
  }

  /** Returns once it has given each change that was committed before {@link #markEnd}. */
  public void read(Consumer<RowChange> visitor) {
    sender.readSlot(
        name,
        bytes -> {
          String line = new String(bytes.array(), bytes.arrayOffset(), bytes.remaining(), UTF_8);
          if (line.startsWith(RowChange.PREFIX)) {
            visitor.accept(parser.parse(0, line));
            return true;
          }
          return !line.contains(name);
        });
  }

  /** {@code database} is another connection to the same. */
  public void markEnd(Database database) {
    database.text("SELECT pg_logical_emit_message(true, ?::text, ''::text)", name);
  }

  /** Any thread may call it. */
  @Override
  public void close() {
    sender.abort();
  }
}
