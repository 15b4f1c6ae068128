package reprise.postgres.connection;

import java.util.Optional;
import reprise.model.Failure;

/** Tells whether a server is a physical standby of production, whose reads can be recorded. */
public final class Standby {
  private static final String SYSTEM = "SELECT system_identifier FROM pg_control_system()";

  /** A standby notes a timeline there before it shows any of that. */
  private static final String TIMELINE =
      """
      SELECT greatest(timeline_id, min_recovery_end_timeline)
      FROM pg_control_checkpoint(), pg_control_recovery()
      """;

  private static final String PRIMARYS_TIMELINE =
      "SELECT ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::bigint";

  private Standby() {}

  /** Takes a replica's URL, which has no password. */
  public static void requireFit(Database production, String replica) {
    try (Database server = logIn(production, replica)) {
      Optional<String> unfit = whyUnfit(production, server);
      if (unfit.isPresent()) {
        throw Failure.badInput("the replica " + server.url() + " " + unfit.get());
      }
    }
  }

  private static Database logIn(Database production, String replica) {
    ServerUrl primary = production.url();
    ServerUrl url = primary.replica(replica);
    if (!url.user().equals(primary.user()) || !url.database().equals(primary.database())) {
      throw Failure.badInput(
          "the replica %s must name production's user and database, %s and %s"
              .formatted(url, primary.user(), primary.database()));
    }
    try {
      return new Database(url);
    } catch (Failure away) {
      throw Failure.unreachable("cannot log in to the replica " + away.getMessage());
    }
  }

  /** Completes a sentence that begins with the replica's name. */
  public static Optional<String> whyUnfit(Database production, Database server) {
    if (server.isPooled()) {
      return Optional.of(
          "is behind a pooler: give the server's own address, and put the pooler in front of its"
              + " gateway");
    }
    if (!server.text("SELECT pg_is_in_recovery()").equals("t")) {
      return Optional.of(
          "is no standby: it is a primary, a promoted standby or a logical subscriber, and only a"
              + " physical standby's reads can be placed");
    }
    if (!server.text(SYSTEM).equals(production.text(SYSTEM))) {
      return Optional.of("is a standby of another cluster than production");
    }
    long replayed = server.number("SELECT pg_last_wal_replay_lsn() - '0/0'");
    if (server.number(TIMELINE) > production.number(PRIMARYS_TIMELINE)
        || replayed > production.currentLsn()) {
      return Optional.of("follows another primary than production, such as a promoted copy");
    }
    return Optional.empty();
  }
}
