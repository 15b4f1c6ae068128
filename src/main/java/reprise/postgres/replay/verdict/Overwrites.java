package reprise.postgres.replay.verdict;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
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
    for (long after = 0; ; ) {
      List<Found> batch =
          database
              .column(
                  "SELECT to_json(o) FROM reprise.overwritten o WHERE position > ?"
                      + " ORDER BY position LIMIT "
                      + AT_ONCE,
                  after)
              .stream()
              .map(json -> Json.MAPPER.readValue(json, Found.class))
              .toList();
      if (batch.isEmpty()) {
        return differences;
      }
      compare(batch, window, differences);
      after = batch.getLast().position;
    }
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
