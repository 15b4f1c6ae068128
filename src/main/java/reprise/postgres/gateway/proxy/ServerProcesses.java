package reprise.postgres.gateway.proxy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The server processes of the captured database's sessions at one moment, and when each began. */
final class ServerProcesses {
  /** The ID, age in nanoseconds and user of each, but for the one that asks. */
  static final String QUERY =
      """
      SELECT pg_catalog.concat(pg_catalog.string_agg(pg_catalog.concat(pid, ':',
        (pg_catalog.date_part('epoch', pg_catalog.clock_timestamp() OPERATOR(pg_catalog.-) backend_start)
          OPERATOR(pg_catalog.*) 1e9)::bigint,
        ':', pg_catalog.encode(pg_catalog.convert_to(usename::pg_catalog.text, 'UTF8'), 'hex')), E'\\n'))
      FROM pg_catalog.pg_stat_activity
      WHERE datname OPERATOR(pg_catalog.=) pg_catalog.current_database() AND usename IS NOT NULL
        AND pid OPERATOR(pg_catalog.<>) pg_catalog.pg_backend_pid()
      """;

  static final ServerProcesses UNKNOWN = new ServerProcesses(null);

  /**
   * A process began between two moments.
   *
   * @param earliest empty if its age is hidden from the URL's user
   */
  private record Birth(String user, OptionalLong earliest, long latest) {}

  private final @Nullable Map<String, Birth> byId;

  private ServerProcesses(@Nullable Map<String, Birth> byId) {
    this.byId = byId;
  }

  /** Takes what {@link #QUERY} gave between two moments. */
  ServerProcesses followedBy(String answer, long askedNanos, long heardNanos) {
    var found = new HashMap<String, Birth>();
    for (String line : answer.lines().toList()) {
      String[] fields = line.split(":", -1);
      String user = new String(HexFormat.of().parseHex(fields[2]), UTF_8);
      Birth seen = byId == null ? null : byId.get(fields[0]);
      if (fields[1].isEmpty()) {
        long latest = seen != null && seen.user.equals(user) ? seen.latest : heardNanos;
        found.put(fields[0], new Birth(user, OptionalLong.empty(), latest));
      } else {
        long age = Long.parseLong(fields[1]);
        found.put(fields[0], new Birth(user, OptionalLong.of(askedNanos - age), heardNanos - age));
      }
    }
    return new ServerProcesses(found);
  }

  /**
   * Whether one of that user's may have begun between those moments.
   *
   * @param user empty for any
   * @param ofOthers those that are known to serve other sessions
   */
  boolean mayHaveGained(String user, LongPredicate ofOthers, long fromNanos, long toNanos) {
    return byId == null
        || byId.entrySet().stream()
            .filter(it -> !ofOthers.test(Long.parseLong(it.getKey())))
            .map(Map.Entry::getValue)
            .filter(it -> user.isEmpty() || user.equals(it.user))
            .anyMatch(
                it -> it.latest - fromNanos >= 0 && it.earliest.orElse(toNanos) - toNanos <= 0);
  }
}
