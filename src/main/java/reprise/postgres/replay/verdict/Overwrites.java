package reprise.postgres.replay.verdict;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import reprise.model.Json;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.changes.logical.RowLog;
import reprise.postgres.changes.logical.Versions;
import reprise.postgres.connection.Database;

/**
 * Replacing or deleting the replay's row for production's sake could erase a regression. So what
 * each such edit found is compared with the row as production had it just before.
 */
final class Overwrites {
  private static final int AT_ONCE = 200_000;

  /** {@code fresh} is true if the run had written the row. */
  private record Found(
      long position,
      String relation,
      Map<String, @Nullable String> key,
      Map<String, @Nullable String> found,
      boolean fresh) {
    Versions.Row row() {
      return new Versions.Row(relation, key);
    }
  }

  private Overwrites() {}

  /** The first difference in each table or partition. */
  static SortedMap<String, String> differences(Database database, RowLog.Window window) {
    var differences = new TreeMap<String, String>();
    var batch = new ArrayList<Found>();
    List<Found> page = page(database, 0);
    // Each batch takes a pass over the row changes, and most of a purge's rows need none.
    Predicate<Versions.Row> mayHaveValues = page.size() < AT_ONCE ? _ -> true : written(window);
    while (!page.isEmpty()) {
      page.stream().filter(it -> it.fresh || mayHaveValues.test(it.row())).forEach(batch::add);
      page = page.size() < AT_ONCE ? List.of() : page(database, page.getLast().position);
      if (batch.size() >= AT_ONCE || (page.isEmpty() && !batch.isEmpty())) {
        compare(batch, window, differences);
        batch.clear();
      }
    }
    return differences;
  }

  private static List<Found> page(Database database, long after) {
    return database
        .column(
            "SELECT to_json(o) FROM (SELECT * FROM reprise.overwritten WHERE position > ?"
                + " ORDER BY position LIMIT %d) AS o ORDER BY position".formatted(AT_ONCE),
            after)
        .stream()
        .map(json -> Json.MAPPER.readValue(json, Found.class))
        .toList();
  }

  /** True of each row that production inserted or updated, and of a few others. */
  private static Predicate<Versions.Row> written(RowLog.Window window) {
    var hashes = new BitSet();
    ToIntFunction<Versions.Row> bit = row -> HashCommon.mix(row.hashCode()) >>> 4;
    var versions =
        new Versions(
            window.keys(),
            row -> {
              hashes.set(bit.applyAsInt(row));
              return false;
            });
    window.forEach(
        (xid, change) -> {
          if (change.kind() != RowChange.Kind.DELETE) {
            versions.take(xid, change);
          }
        });
    return row -> hashes.get(bit.applyAsInt(row));
  }

  private static void compare(
      List<Found> batch, RowLog.Window window, Map<String, String> differences) {
    var byPosition = new HashMap<Long, Found>();
    batch.forEach(it -> byPosition.put(it.position, it));
    Set<Versions.Row> rows = batch.stream().map(Found::row).collect(Collectors.toSet());
    var versions = new Versions(window.keys(), rows::contains);
    window.forEach(
        (xid, change) -> {
          Found update = byPosition.get(change.position());
          if (update != null) {
            String difference = difference(update, versions.latest.get(update.row()));
            if (!difference.isEmpty()) {
              differences.putIfAbsent(
                  update.relation,
                  "Before transaction %d %s it, %s %s."
                      .formatted(
                          xid,
                          change.kind() == RowChange.Kind.DELETE ? "deleted" : "overwrote",
                          update.row(),
                          difference));
            }
          }
          versions.take(xid, change);
        });
  }

  private static String difference(Found update, Versions.@Nullable Version production) {
    if (production == null || production.values() == null) {
      return update.fresh ? "had been written only in the replay" : "";
    }
    String contrast = production.contrast(update.found);
    return contrast.isEmpty() ? "" : "had " + contrast;
  }
}
