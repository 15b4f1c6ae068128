package reprise.postgres.replay.database;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import reprise.host.deploy.UsedServers;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.state.base.NewDatabase;
import reprise.runtime.Cluster;
import reprise.runtime.Node;

/**
 * The databases that a cluster's restores have made on a test server, which other clusters may
 * share. A comment marks one as complete, and the newest complete one is the test database. One
 * that the user has renamed is the user's.
 */
public final class Restored {
  private static final int MAX_NAME_CHARS = 30;
  private static final String SPENT = " for one replay";

  /** Keeps an older one from becoming the test database when the newest is dropped or kept. */
  private static final String REPLACED = "(replaced) ";

  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("yyyyMMdd_HHmmss_SSS").withZone(ZoneOffset.UTC);

  /** A regular expression for the part of a mark that numbers a test database. */
  private static final String ANY_DATABASE = "([0-9]+_)?";

  private final Cluster cluster;
  private final String mark;

  /** Keeps the cluster's test databases apart, since they may share a server. */
  private final String number;

  public Restored(Cluster cluster) {
    this.cluster = cluster;
    number =
        (cluster.testDatabase() == 1 ? "" : cluster.testDatabase() + "_")
            + (cluster.seat() == 0 ? "" : "s" + cluster.seat() + "_");
    mark = "Restored by Reprise cluster " + number + cluster.id() + " from capture ";
  }

  /** The test database, unless there has been no restore, or the last one is gone. */
  public Optional<String> newest(Database server) {
    List<String> replaced = commented(server, mark + REPLACED, "");
    return all(server).stream().findFirst().filter(name -> !replaced.contains(name));
  }

  /** The same, unless a replay restored it for itself. */
  Optional<String> newestByHand(Database server) {
    return newest(server).filter(name -> !commented(server, mark, SPENT).contains(name));
  }

  /** Those that any of the cluster's slices have left on seats. */
  List<String> onSeats(Database server) {
    return numbered(server, ANY_DATABASE + "s[0-9]+_");
  }

  /** Those of all the cluster's test databases and seats. */
  public List<String> ofCluster(Database server) {
    return numbered(server, ANY_DATABASE + "(s[0-9]+_)?");
  }

  /**
   * What an earlier sliced run has left, unless this is a seat itself. A run uses either seats or
   * none. Only the scratch seats of other test databases, which come after the usual ones, may be
   * in use.
   */
  private List<String> deserted(Database server) {
    String seats =
        IntStream.rangeClosed(1, Cluster.MOST_SEATS)
            .flatMap(seat -> IntStream.of(seat, seat + Cluster.MOST_SEATS + 1))
            .mapToObj(Integer::toString)
            .collect(Collectors.joining("|"));
    return cluster.seat() > 0
        ? List.of()
        : numbered(server, "(%ss(%s)_|%ss[0-9]+_)".formatted(ANY_DATABASE, seats, number));
  }

  private List<String> numbered(Database server, String pattern) {
    return server.column(
        "SELECT datname FROM pg_database WHERE datname ~ '^reprise_.*_[0-9]{8}_[0-9]{6}_[0-9]{3}$'"
            + " AND shobj_description(oid, 'pg_database') ~ ?",
        "^Restored by Reprise cluster " + pattern + cluster.id() + " ");
  }

  /** All of the cluster's that hold a capture of this name, even those that were renamed. */
  List<String> holding(Database server, String capture) {
    return server.column(
        """
        SELECT datname FROM pg_database
        WHERE substring(shobj_description(oid, 'pg_database') FROM ?) IN (?, ?, ?, ?)
        """,
        "^Restored by Reprise cluster (?:[0-9]+_)?(?:s[0-9]+_)?"
            + cluster.id()
            + " from capture (.*)",
        capture,
        capture + SPENT,
        REPLACED + capture,
        REPLACED + capture + SPENT);
  }

  /** The newest comes first. */
  public List<String> all(Database server) {
    return commented(server, mark, "");
  }

  /** All but the test database. */
  List<String> older(Database server) {
    return all(server).stream().skip(newest(server).isPresent() ? 1 : 0).toList();
  }

  /** The older ones that a replay restored for itself, and those of slices. */
  public List<String> spent(Database server) {
    return Stream.concat(
            older(server).stream().filter(commented(server, mark, SPENT)::contains),
            deserted(server).stream())
        .toList();
  }

  private List<String> commented(Database server, String start, String ending) {
    return server.column(
        """
        SELECT datname FROM pg_database, shobj_description(oid, 'pg_database') AS comment
        WHERE starts_with(comment, ?) AND comment LIKE '%' || ?
          AND datname ~ '^reprise_.*_[0-9]{8}_[0-9]{6}_[0-9]{3}$'
        ORDER BY right(datname, 19) DESC
        """,
        start, ending);
  }

  /**
   * The name ends in a time after all earlier ones, whatever the server's clock has done. From now
   * on the server is one of the {@link UsedServers}.
   */
  public String newName(Database server, String capture) {
    new UsedServers(cluster).note(cluster.postgresUrl(Node.Side.TEST));
    String plain = capture.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", "_");
    long millis = server.number("SELECT (extract(epoch FROM clock_timestamp()) * 1000)::bigint");
    Optional<Instant> latest = all(server).stream().findFirst().map(Restored::timeOf);
    millis = Math.max(millis, latest.map(time -> time.toEpochMilli() + 1).orElse(0L));
    String prefix =
        "reprise_"
            + number
            + plain.substring(0, Math.min(plain.length(), MAX_NAME_CHARS - number.length()))
            + "_";
    // A restore that was killed has left its name taken, and its database unmarked.
    List<String> taken = server.column("SELECT datname FROM pg_database");
    return LongStream.iterate(millis, time -> time + 1)
        .mapToObj(time -> prefix + TIME.format(Instant.ofEpochMilli(time)))
        .filter(name -> !taken.contains(name))
        .findFirst()
        .orElseThrow();
  }

  private static Instant timeOf(String name) {
    return TIME.parse(name.substring(name.length() - 19), Instant::from);
  }

  public void markComplete(Database server, String database, String capture) {
    if (all(server).stream().anyMatch(name -> timeOf(name).isAfter(timeOf(database)))) {
      NewDatabase.comment(server, database, mark + REPLACED + capture);
      throw Failure.refused("this restore stood still, and a later one is the test database now");
    }
    Optional<String> former = newest(server);
    NewDatabase.comment(server, database, mark + capture);
    for (String name : former.stream().toList()) {
      server
          .column(
              "SELECT shobj_description(oid, 'pg_database') FROM pg_database WHERE datname = ?",
              name)
          .forEach(it -> NewDatabase.comment(server, name, it.replace(mark, mark + REPLACED)));
    }
  }

  /** Lets a later restore drop it. */
  public void markSpent(Database database, String capture) {
    NewDatabase.comment(database, database.url().database(), mark + capture + SPENT);
  }
}
