package reprise.postgres.replay.profile;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/**
 * Looks once a second at what a test database's active sessions wait for. It holds no connection.
 */
final class WaitSampler {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** Before version 14 there is no {@code query_id}. */
  private static final String WAITS =
      """
      SELECT coalesce(to_jsonb(a) ->> 'query_id', '0'), coalesce(wait_event_type || ':' || wait_event, 'CPU'), count(*)
      FROM pg_stat_activity a WHERE datname = ? AND state = 'active' AND backend_type = 'client backend' GROUP BY 1, 2
      """;

  private static final int MOST_QUERIES = 10_000;

  private final Env env;
  private final ServerUrl url;
  private final String database;
  private final Map<Long, Map<String, Long>> byQuery = new HashMap<>();
  private final Map<String, Long> all = new TreeMap<>();
  private boolean stopped;

  WaitSampler(Env env, ServerUrl url, String database) {
    this.env = env;
    this.url = url;
    this.database = database;
  }

  /** It gives up at its first failure. */
  void start() {
    env.schedule(
        INTERVAL,
        () -> {
          if (!stopped) {
            Futures.detach(
                env, env.offload(this::look).thenAccept(this::add).exceptionally(_ -> null));
          }
        });
  }

  void stop() {
    stopped = true;
  }

  private List<List<String>> look() {
    try (var server = new Database(url)) {
      return server.rows(WAITS, database);
    }
  }

  private void add(List<List<String>> rows) {
    if (stopped) {
      return;
    }
    for (List<String> row : rows) {
      long query = Long.parseLong(row.get(0));
      long sessions = Long.parseLong(row.get(2));
      all.merge(row.get(1), sessions, Long::sum);
      if (query != 0 && (byQuery.size() < MOST_QUERIES || byQuery.containsKey(query))) {
        byQuery.computeIfAbsent(query, _ -> new TreeMap<>()).merge(row.get(1), sessions, Long::sum);
      }
    }
    start();
  }

  Map<String, Long> all() {
    return all;
  }

  Map<String, Long> of(long queryId) {
    return byQuery.getOrDefault(queryId, Map.of());
  }
}
