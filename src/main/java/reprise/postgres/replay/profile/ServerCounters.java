package reprise.postgres.replay.profile;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;
import reprise.run.Profile.Usage;

/**
 * The test server's counters at one moment.
 *
 * @param whole the test database's temporary files, and the whole server's WAL
 * @param byQuery from {@code pg_stat_statements}: the calls, and then {@link Usage#COUNTERS}. Null
 *     if neither the test database nor that of the server's URL offers it.
 */
record ServerCounters(Map<String, Double> whole, @Nullable Map<Long, List<Double>> byQuery) {
  /** Its settings exist only if its library is loaded. */
  private static final String EXTENSION =
      """
      SELECT extnamespace::regnamespace FROM pg_extension
      WHERE extname = 'pg_stat_statements' AND string_to_array(extversion, '.')::int[] >= '{1,9}'
        AND EXISTS (SELECT FROM pg_settings WHERE name = 'pg_stat_statements.max')
      """;

  private static final String BY_QUERY =
      """
      SELECT queryid, sum(calls), 1000 * sum(total_plan_time + total_exec_time),
        sum(shared_blks_hit + shared_blks_read + local_blks_hit + local_blks_read),
        sum(shared_blks_read + local_blks_read),
        sum(temp_blks_written) * current_setting('block_size')::int, sum(wal_bytes)
      FROM {schema}.pg_stat_statements(false) JOIN pg_database d ON d.oid = dbid
      WHERE datname = ? AND toplevel AND queryid IS NOT NULL GROUP BY 1
      """;

  static ServerCounters read(ServerUrl url, Database restored) {
    String name = restored.url().database();
    Map<String, Double> whole =
        Map.of(
            Usage.TEMP_BYTES,
            (double)
                restored.number("SELECT temp_bytes FROM pg_stat_database WHERE datname = ?", name),
            Usage.WAL_BYTES,
            (double) restored.currentLsn());
    Map<Long, List<Double>> byQuery = byQuery(restored, name);
    if (byQuery == null
        && !restored.text("SELECT current_setting('pg_stat_statements.max', true)").isEmpty()) {
      try (var server = new Database(url)) {
        byQuery = byQuery(server, name);
      }
    }
    return new ServerCounters(whole, byQuery);
  }

  private static @Nullable Map<Long, List<Double>> byQuery(Database database, String name) {
    List<String> schema = database.column(EXTENSION);
    return schema.isEmpty()
        ? null
        : database.rows(BY_QUERY.replace("{schema}", schema.getFirst()), name).stream()
            .collect(
                Collectors.toMap(
                    row -> Long.valueOf(row.getFirst()),
                    row -> row.stream().skip(1).map(Double::valueOf).toList()));
  }

  Map<String, Double> wholeSince(ServerCounters start) {
    var since = new TreeMap<>(whole);
    since.replaceAll((name, now) -> now - start.whole.getOrDefault(name, 0.0));
    since.values().removeIf(it -> it < 0);
    return since;
  }

  /** For each call. Empty if the server has dropped or reset the query's counters. */
  Map<String, Double> ofQuerySince(ServerCounters start, long id) {
    List<Double> now = ofQuery(id);
    List<Double> before = start.ofQuery(id);
    double calls = now.getFirst() - before.getFirst();
    var each = new LinkedHashMap<String, Double>();
    for (int i = 1; calls > 0 && i < now.size(); i++) {
      each.put(Usage.COUNTERS.get(i - 1), (now.get(i) - before.get(i)) / calls);
    }
    return each.values().stream().anyMatch(it -> it < 0) ? Map.of() : each;
  }

  private List<Double> ofQuery(long id) {
    List<Double> none = Collections.nCopies(1 + Usage.COUNTERS.size(), 0.0);
    return byQuery == null ? none : byQuery.getOrDefault(id, none);
  }
}
