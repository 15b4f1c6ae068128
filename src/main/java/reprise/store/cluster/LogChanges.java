package reprise.store.cluster;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reprise.capture.ReplayedChanges;
import reprise.model.Hashes;
import reprise.runtime.Env;
import reprise.store.kv.Codecs;
import reprise.store.kv.LogRecord;
import reprise.store.kv.RowHashes;
import reprise.store.kv.WriteSet;
import reprise.vault.Vault;

/**
 * Takes a capture's row changes from the committed log, on one of production's shards. It is off
 * unless REPRISE_ROW_CHANGES is "log": see journal/cuts.md.
 */
public final class LogChanges implements Consumer<LogRecord> {
  /** "gateways", "log" or "none". */
  public static final String SOURCE =
      System.getenv().getOrDefault("REPRISE_ROW_CHANGES", "gateways");

  private final ReplayedChanges store;
  private ReplayedChanges.@Nullable Keeper keeper;

  LogChanges(Env env, Vault vault) {
    store = new ReplayedChanges(env, vault);
  }

  @Override
  public void accept(LogRecord record) {
    if (record instanceof LogRecord.WindowOpened opened) {
      keeper = store.keeper(opened.folder() + ReplayedChanges.FROM_LOG);
    } else if (keeper != null && record instanceof LogRecord.Committed commit) {
      WriteSet writes = commit.writes();
      keeper.writer.add(commit.timestamp(), hash(writes), writes, Codecs.WRITES, writes.bytes(0));
    } else if (keeper != null && record instanceof LogRecord.WindowClosed) {
      keeper.seal();
      keeper = null;
    }
  }

  private static int hash(WriteSet writes) {
    long sum = 0;
    for (WriteSet.TableWrites written : writes.tables()) {
      long table = Hashes.of(written.table());
      sum += table;
      for (WriteSet.Change change : written.changes()) {
        sum += RowHashes.ofKey(table, change.key(), 0, change.key().length);
      }
    }
    return RowHashes.brief(sum);
  }
}
