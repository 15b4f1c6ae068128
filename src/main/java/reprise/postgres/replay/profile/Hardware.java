package reprise.postgres.replay.profile;

import static java.util.stream.Collectors.toCollection;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;

/**
 * What a server's processor and disk can do, measured in plain SQL. Wait events cannot tell that,
 * since a session that waits for a core keeps the event that it was woken from.
 *
 * @param oneCore millions of rows that one session counts in a second
 * @param allCores the same for many sessions together
 * @param flushMicros the median time of a lone commit, or null if the user may not log a message
 */
public record Hardware(double oneCore, double allCores, @Nullable Double flushMicros) {
  private static final int ROWS = 250_000;
  private static final String COUNT =
      "SELECT count(*) FROM (SELECT generate_series(1, " + ROWS + ")) AS numbers";
  private static final String FLUSH = "SELECT pg_logical_emit_message(true, 'reprise', '')";
  private static final String SPARE_CONNECTIONS =
      """
      SELECT least(current_setting('max_connections')::int, nullif(rolconnlimit, -1))
        - (SELECT count(*) FROM pg_stat_activity WHERE datname IS NOT NULL)
      FROM pg_roles WHERE rolname = session_user
      """;
  private static final Duration LENGTH = Duration.ofMillis(300);
  private static final int MOST_SESSIONS = 128;
  private static final int ROUNDS = 3;
  private static final int FLUSHES = 15;

  public double cores() {
    return allCores / oneCore;
  }

  /** Probes them in turn, and keeps each one's best figures. It blocks for some seconds. */
  public static List<Hardware> of(List<ServerUrl> servers) {
    long spare = servers.stream().mapToLong(Hardware::spareConnections).min().orElseThrow();
    int sessions = Math.clamp(spare / 2, 1, MOST_SESSIONS);
    List<Hardware> best =
        servers.stream().map(it -> probe(it, sessions)).collect(toCollection(ArrayList::new));
    for (int round = 1; round < ROUNDS; round++) {
      for (int i = 0; i < servers.size(); i++) {
        best.set(i, best.get(i).orBetter(probe(servers.get(i), sessions)));
      }
    }
    return best;
  }

  private Hardware orBetter(Hardware other) {
    return new Hardware(
        Math.max(oneCore, other.oneCore),
        Math.max(allCores, other.allCores),
        flushMicros == null || other.flushMicros == null
            ? null
            : Double.valueOf(Math.min(flushMicros, other.flushMicros)));
  }

  private static long spareConnections(ServerUrl url) {
    try (var server = new Database(url)) {
      return server.number(SPARE_CONNECTIONS);
    }
  }

  private static Hardware probe(ServerUrl url, int count) {
    var sessions = new ArrayList<Database>();
    try {
      Stream.generate(() -> new Database(url)).limit(count).forEach(sessions::add);
      double all = rate(sessions);
      return new Hardware(rate(sessions.subList(0, 1)), all, flushMicros(sessions.getFirst()));
    } finally {
      sessions.forEach(Database::close);
    }
  }

  private static double rate(List<Database> sessions) {
    try (var threads = Executors.newCachedThreadPool()) {
      long start = System.nanoTime();
      List<CompletableFuture<Long>> counts =
          sessions.stream()
              .map(it -> CompletableFuture.supplyAsync(() -> count(it, start), threads))
              .toList();
      long rows = counts.stream().mapToLong(CompletableFuture::join).sum();
      return 1e3 * (double) rows / (double) (System.nanoTime() - start);
    }
  }

  private static long count(Database session, long start) {
    long rows = 0;
    do {
      rows += session.number(COUNT);
    } while (System.nanoTime() - start < LENGTH.toNanos());
    return rows;
  }

  private static @Nullable Double flushMicros(Database session) {
    try {
      return DoubleStream.generate(
              () -> {
                long start = System.nanoTime();
                session.text(FLUSH);
                return (double) (System.nanoTime() - start) / 1e3;
              })
          .limit(FLUSHES)
          .sorted()
          .toArray()[FLUSHES / 2];
    } catch (Failure denied) {
      return null;
    }
  }
}
