package reprise.postgres.changes.wal;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.LoggerFactory;
import reprise.model.Failure;
import reprise.postgres.connection.Database;

/** The writes to a database's tables that the WAL shows, whether or not the statistics do. */
public final class WalWrites {
  private WalWrites() {}

  /**
   * The number of one file for each commit that wrote rows since the server's recovery, as far as
   * this user can still read the WAL.
   */
  public static Set<Long> sinceRecovery(Database database) {
    var files = new TreeSet<Long>();
    String recovered =
        database.text(
            "SELECT CASE WHEN has_function_privilege(?, 'EXECUTE') THEN pg_last_wal_replay_lsn() -"
                + " '0/0' END",
            WalFiles.READER);
    if (recovered.isEmpty()) {
      return files;
    }
    try {
      var log = new WalFiles(database, Long.parseLong(recovered));
      var decoder =
          new WalDecoder(
              database,
              List.of(),
              commit -> {
                if (commit.has(WalTransaction.Mark.ROWS)) {
                  files.add(Integer.toUnsignedLong(commit.file()));
                }
              });
      log.look();
      for (ByteBuffer record; (record = log.next()) != null; ) {
        decoder.take(record, log.position());
      }
    } catch (Failure recycled) {
      LoggerFactory.getLogger(WalWrites.class)
          .debug("the WAL since the recovery was not all read: {}", Failure.describe(recycled));
    }
    return files;
  }
}
