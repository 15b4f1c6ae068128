package reprise.postgres.state;

import java.util.List;
import java.util.TreeMap;
import reprise.model.Failure;
import reprise.model.TableDigests;
import reprise.postgres.base.Digests;
import reprise.postgres.base.Dump;
import reprise.postgres.base.Outline;
import reprise.postgres.base.PlannedCode;
import reprise.postgres.base.RecoveryLimit;
import reprise.postgres.base.RecoveryPoint;
import reprise.postgres.server.Database;

/** Refuses a database that is no clone of production from a capture's time. It only reads. */
record CloneCheck(Database database, RecoveryPoint point) {
  private static final String OTHER_SESSIONS =
      """
      SELECT usename FROM pg_stat_activity WHERE datname = current_database() AND backend_type = 'client backend'
        AND NOT starts_with(application_name, 'reprise') AND pid <> pg_backend_pid()
      """;

  /** A recovery begins these counts anew. An extension's own jobs may have run since. */
  private static final String WRITTEN =
      """
      SELECT c.oid::regclass FROM pg_stat_user_tables JOIN pg_class c ON c.oid = relid
        JOIN pg_namespace n ON n.oid = relnamespace
      WHERE n_tup_ins + n_tup_upd + n_tup_del > 0 AND relpersistence = 'p' AND
      """
          + Digests.USERS_OWN;

  /**
   * Production, its standbys and any server that has taken its place all have the stop's signature.
   */
  static void requireOrigin(Database server, RecoveryPoint point, RecoveryLimit limit) {
    if (limit.signature().isIn(server)) {
      throw point.refuse(
          server.url()
              + " has production's commits from after the capture's end. It may have taken"
              + " production's place, so it is left live: if it is your clone, stop it");
    }
    if (!point.signature().isIn(server)) {
      throw point.refuse(
          server.url() + " is no physical clone of production, or its recovery ended too early");
    }
  }

  static void requirePromoted(Database server) {
    if (server.text("SELECT pg_is_in_recovery()::text").equals("true")) {
      throw Failure.refused(
          server.url()
              + " is a standby, or is still recovering. Leave production's standbys alone. A clone"
              + " must have ended its recovery, as with recovery_target_action = promote");
    }
  }

  /**
   * Whether the server is a copy of production's files that ends before the point, and was started
   * after it. One that has run for longer may have another use, such as staging.
   */
  static boolean endedTooEarly(Database server, RecoveryPoint point, String captured) {
    return isOfSystem(server, captured)
        && server.number("SELECT extract(epoch FROM pg_postmaster_start_time())::bigint")
            >= point.time().getEpochSecond()
        && point.signature().isLackedBy(server);
  }

  /** False after pg_upgrade. {@code captured} is the identity of production's server. */
  static boolean isOfSystem(Database server, String captured) {
    return captured.startsWith(
        server.text("SELECT system_identifier || '/' FROM pg_control_system()"));
  }

  /** Refused unless all its rows can be read safely, and nobody else is at work on them. */
  void requireReadable() {
    Dump.hiddenRows(database, "the test URL")
        .ifPresent(
            why -> {
              throw Failure.refused(why);
            });
    PlannedCode.tablesOf(database)
        .values()
        .forEach(
            code -> {
              throw Failure.refused(
                  "reading the clone would run another user's code with the rights of the test URL:"
                      + " "
                      + code);
            });
    List<String> others = database.column(OTHER_SESSIONS);
    if (!others.isEmpty()) {
      throw Failure.refused(
          "%s has a session of %s: end it, and keep others off the clone"
              .formatted(database.url(), others.getFirst()));
    }
  }

  void requireUntouched(boolean upgraded) {
    List<String> objects = point.outline().differences(Outline.of(database), upgraded);
    if (!objects.isEmpty()) {
      throw point.refuse(
          "the clone does not have " + objects.getFirst() + " as the capture's start had it");
    }
    List<String> written = database.column(WRITTEN);
    if (!written.isEmpty()) {
      throw point.refuse("someone has written to " + TableDigests.some(written) + " in the clone");
    }
  }

  /**
   * A table may have another file only if one of the clone's {@code count} commits truncated it.
   */
  void requireSameFiles(History history, int count) {
    var replaced = new TreeMap<>(RecoveryPoint.filesOf(database));
    replaced.entrySet().removeAll(point.files().entrySet());
    for (int place = 0; place < count && !replaced.isEmpty(); place++) {
      history.changes(history.xid(place)).forEach(it -> it.truncated().forEach(replaced::remove));
    }
    if (!replaced.isEmpty()) {
      throw point.refuse(
          "someone has truncated or rewritten " + replaced.firstKey() + " in the clone");
    }
  }
}
