package reprise.postgres.replay;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.LongStream;
import reprise.postgres.server.Database;
import reprise.runtime.Cluster;

/**
 * The databases that a cluster's restores have made on a test server, which other clusters may
 * share. A comment marks one as complete, and the newest complete one is the test database.
 */
public final class Restored {
  private static final int MAX_NAME_CHARS = 30;
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("yyyyMMdd_HHmmss_SSS").withZone(ZoneOffset.UTC);

  private final String mark;

  public Restored(Cluster cluster) {
    mark = "Restored by Reprise cluster " + cluster.id() + " from capture ";
  }

  /** The test database, if there has been a restore. */
  public Optional<String> newest(Database server) {
    return server
        .column(
            """
            SELECT datname FROM pg_database
            WHERE starts_with(shobj_description(oid, 'pg_database'), ?)
            ORDER BY right(datname, 19) DESC LIMIT 1
            """,
            mark)
        .stream()
        .findFirst();
  }

  /** The name ends in a time after all earlier ones, whatever the server's clock has done. */
  String newName(Database server, String capture) {
    String plain = capture.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", "_");
    long millis = server.number("SELECT (extract(epoch FROM clock_timestamp()) * 1000)::bigint");
    Optional<Instant> latest =
        newest(server).map(name -> TIME.parse(name.substring(name.length() - 19), Instant::from));
    millis = Math.max(millis, latest.map(time -> time.toEpochMilli() + 1).orElse(0L));
    String prefix = "reprise_" + plain.substring(0, Math.min(plain.length(), MAX_NAME_CHARS)) + "_";
    // A restore that was killed has left its name taken, and its database unmarked.
    List<String> taken = server.column("SELECT datname FROM pg_database");
    return LongStream.iterate(millis, time -> time + 1)
        .mapToObj(time -> prefix + TIME.format(Instant.ofEpochMilli(time)))
        .filter(name -> !taken.contains(name))
        .findFirst()
        .orElseThrow();
  }

  void markComplete(Database server, String database, String capture) {
    server.execute(
        "COMMENT ON DATABASE %s IS %s"
            .formatted(Database.quote(database), Database.literal(mark + capture)));
  }
}
