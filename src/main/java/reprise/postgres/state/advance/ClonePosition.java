package reprise.postgres.state.advance;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.changes.logical.RowKeys;
import reprise.postgres.connection.Database;
import reprise.postgres.state.describe.RecoveryPoint;
import reprise.postgres.state.describe.XidSignature;
import reprise.postgres.state.scan.ScanSession;

/**
 * Finds how many of a {@link History}'s commits a clone has.
 *
 * <p>The clone's commit log gives only an upper bound, since a promoted clone gives the IDs that it
 * lacks to transactions of its own, and pg_upgrade uses thousands. A row that a commit left proves
 * that commit, and that no lower ID was used again.
 */
final class ClonePosition {
  private static final int STATUSES_AT_ONCE = 50_000;

  /** How many IDs before the upper bound it looks for rows of. */
  private static final long REACH = 100_000;

  private static final String INDEXED_TYPES =
      "SELECT attname FROM pg_attribute WHERE attrelid = ?::regclass AND atttypid::regtype::text"
          + " ~ '^(smallint|integer|bigint|numeric|text|character.*|uuid|bytea|date|timestamp.*)$'";

  /** No ID up to {@code genuine} was given to a transaction of the clone's own. */
  record Found(int count, long genuine) {}

  private record Key(String table, Map<String, @Nullable String> cells) {}

  private final Database clone;
  private final History history;
  private final RecoveryPoint point;
  private final RowKeys keys;

  ClonePosition(Database clone, History history, RecoveryPoint point) {
    this.clone = clone;
    this.history = history;
    this.point = point;
    keys = history.keys;
  }

  /** Refused if that cannot be told, or if the clone has rows that none of them wrote. */
  Found find() {
    int most = unbrokenRun();
    long lowest = Math.min(history.lowestXid, point.signature().lastXid());
    long from = Math.max(lowest, highestXid(most) - REACH);
    var rows = new NewestRows(clone, history, from);
    int least = most;
    while (least > 0 && leftBy(rows, least - 1).findAny().isEmpty()) {
      least--;
    }
    if (least == 0 && from > lowest) {
      throw point.refuse("the clone has run too many transactions of its own");
    }
    long genuine = highestXid(least);
    for (int place = least; place < most; place++) {
      least = history.xid(place) <= genuine ? place + 1 : least;
    }
    int count = pastDeletes(least, most);
    return new Found(count, requireNoOthers(rows, count));
  }

  private int unbrokenRun() {
    for (int from = 0; from < history.size(); from += STATUSES_AT_ONCE) {
      int to = Math.min(history.size(), from + STATUSES_AT_ONCE);
      long committed =
          XidSignature.statuses(clone, history.xids(from, to).boxed().toList()).stream()
              .takeWhile("committed"::equals)
              .count();
      if (from + committed < to) {
        return from + (int) committed;
      }
    }
    return history.size();
  }

  private long highestXid(int count) {
    return history.xids(0, count).reduce(point.signature().lastXid(), Math::max);
  }

  private Stream<NewestRows.Row> leftBy(NewestRows rows, int place) {
    return rows.leftBy(history.xid(place), history.changes(history.xid(place)));
  }

  /**
   * None of these commits has left a row in the clone. So it can stand only where they have deleted
   * again all that they wrote, and it does if the older rows that they replaced are gone. Commits
   * that leave no trace at all do not count, since the rows are the same without them.
   */
  private int pastDeletes(int from, int to) {
    var written = new HashMap<Key, Integer>();
    int count = from;
    boolean unsure = false;
    boolean traced = false;
    var truncations = new Truncations(clone, history, point);
    for (int place = from; place < to; place++) {
      boolean proved = false;
      for (RowChange change : history.changes(history.xid(place))) {
        String table = change.table();
        if (change.kind() == RowChange.Kind.TRUNCATE) {
          written.keySet().removeIf(it -> change.truncated().contains(it.table));
          if (change.truncated().stream().anyMatch(it -> has(new Key(it, Map.of())))) {
            return count;
          }
          for (String emptied : change.truncated()) {
            traced |= truncations.showsAfter(count, emptied);
          }
          continue;
        }
        var old = new Key(table, keys.before(change));
        if (change.kind() != RowChange.Kind.INSERT) {
          if (written.containsKey(old)) {
            written.computeIfPresent(old, (_, copies) -> copies == 1 ? null : copies - 1);
          } else if (!proved && !unsure) {
            proved = !has(old);
            if (!proved && keys.isUnique(table)) {
              return count;
            }
            // It may be another row with the same values.
            unsure = !proved;
            traced |= proved;
          }
        }
        if (change.kind() != RowChange.Kind.DELETE) {
          written.merge(new Key(table, keys.after(change)), 1, Integer::sum);
        }
      }
      if (written.isEmpty()) {
        if (unsure) {
          throw Failure.refused(
              "nothing tells whether the clone has transaction %d, which deleted rows that have no key: recover a new one to a later time"
                  .formatted(history.xid(place)));
        }
        count = traced ? place + 1 : count;
        traced = false;
      }
    }
    return count;
  }

  private boolean has(Key row) {
    if (clone.text("SELECT to_regclass(?)", row.table).isEmpty()) {
      return false;
    }
    List<String> indexed = clone.column(INDEXED_TYPES, row.table);
    var query = new StringBuilder("SELECT FROM ONLY " + row.table + " WHERE true");
    row.cells.forEach(
        (column, value) -> {
          String test =
              value == null ? " IS NULL" : " OPERATOR(pg_catalog.=) " + Database.literal(value);
          query.append(" AND ").append(NewestRows.printed(column)).append(test);
          if (indexed.contains(column)) {
            query.append(" AND ").append(Database.quote(column)).append(test);
          }
        });
    ScanSession scan = ScanSession.of(clone);
    scan.open("ONLY " + row.table);
    return !scan.plan(row.table, _ -> query + " LIMIT 1", clone::rows).isEmpty();
  }

  /**
   * Gives the highest ID of those commits and their subtransactions. Once IDs have wrapped around,
   * an old row may show the same 32 bits as a new transaction.
   */
  private long requireNoOthers(NewestRows rows, int count) {
    long highest = highestXid(count);
    if (highest >= 1L << 32) {
      return highest;
    }
    Set<NewestRows.Row> others = rows.after(highest);
    long genuine = others.stream().mapToLong(NewestRows.Row::xid).reduce(highest, Math::max);
    for (int place = count - 1; place >= 0 && !others.isEmpty(); place--) {
      leftBy(rows, place).forEach(others::remove);
    }
    if (!others.isEmpty()) {
      throw point.refuse(
          "someone has written to " + others.iterator().next().table() + " in the clone");
    }
    return genuine;
  }
}
