package reprise.postgres.state.advance;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import reprise.model.Failure;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.changes.logical.RowIndex;
import reprise.postgres.changes.logical.RowKeys;
import reprise.postgres.changes.logical.RowLog;
import reprise.postgres.raw.Snapshot;

/**
 * All the commits in a capture's row changes, in the WAL's order. The first are before its start.
 */
final class History {
  final RowKeys keys;
  final long lowestXid;
  private final LongList xids;
  private final RowIndex index;
  private final Map<String, String> tables = new HashMap<>();

  History(RowLog log, Snapshot first, Set<String> tableNames) {
    keys = log.keys;
    Stream.concat(tableNames.stream(), keys.tables().keySet().stream())
        .forEach(name -> tables.put(unquoted(name), name));
    xids = log.commits(first);
    lowestXid = xids.longStream().min().orElse(first.xmax());
    index = new RowIndex(log, new Snapshot(lowestXid, new long[0], 0));
  }

  /** A clone's name for a table, as the row changes spell it. */
  String spelt(String table) {
    return tables.getOrDefault(unquoted(table), table);
  }

  /** Each version quotes its own keywords. */
  static String unquoted(String name) {
    return name.replace("\"", "");
  }

  int size() {
    return xids.size();
  }

  long xid(int place) {
    return xids.getLong(place);
  }

  LongStream xids(int from, int to) {
    return xids.subList(from, to).longStream();
  }

  /** Empty if they are too many to hold in memory, or in an unknown form. */
  Optional<List<RowChange>> find(long xid) {
    return index.find(xid).map(RowIndex.Commit::changes);
  }

  List<RowChange> changes(long xid) {
    return find(xid)
        .orElseThrow(
            () ->
                Failure.refused(
                    "transaction %d made row changes of over 128 MiB, or in an unknown form: recover a new clone to a later time"
                        .formatted(xid)));
  }
}
