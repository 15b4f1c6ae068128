package reprise.postgres.state.advance;

import java.util.List;
import java.util.TreeMap;
import reprise.model.Failure;
import reprise.model.TableDigests;
import reprise.postgres.connection.Database;
import reprise.postgres.state.base.Dump;
import reprise.postgres.state.describe.RecoveryLimit;
import reprise.postgres.state.describe.RecoveryPoint;
import reprise.postgres.state.describe.SchemaOutline;
import reprise.postgres.state.scan.ContentDigests;
import reprise.postgres.state.scan.PlannedCode;

/** Refuses a database that is no clone of production from a capture's time. It only reads. */
record CloneCheck(Database database, RecoveryPoint point) {
  private static final String LEFT_LIVE =
      ". Its subscriptions, jobs and archiving were left running, so stop it if it is your clone";

  private static final String CLIENTS =
      """
      SELECT usename FROM pg_stat_activity WHERE datname = ? AND backend_type = 'client backend'
        AND application_name !~ '^(reprise|pg_cron|pgAgent|pg_timetable)'
      """;

  /** Only a superuser may read that column. */
  private static final String LATER_SUBSCRIPTIONS =
      "SELECT subname FROM pg_subscription WHERE subenabled AND age(xmin) BETWEEN 0 AND"
          + " age(?::text::xid8::xid)";

  /** A recovery begins these counts anew. An extension's own jobs may have run since. */
  private static final String WRITTEN =
      """
      SELECT c.oid::regclass FROM pg_stat_user_tables JOIN pg_class c ON c.oid = relid
        JOIN pg_namespace n ON n.oid = relnamespace
      WHERE n_tup_ins + n_tup_upd + n_tup_del > 0 AND relpersistence = 'p' AND
      """
          + ContentDigests.USERS_OWN;

  /**
   * Production has the stop's signature, and so has any server that followed it until then. One
   * that lacks the start's may be an older copy with another use.
   */
  static void requireOrigin(Database server, RecoveryPoint point, RecoveryLimit limit) {
    if (server.text("SELECT pg_is_in_recovery()::text").equals("true")) {
      throw Failure.refused(
          server.url()
              + " is a standby, or is still recovering. Leave production's standbys alone. A clone"
              + " must have ended its recovery, as with recovery_target_action = promote");
    }
    if (limit.signature().isIn(server)) {
      throw point.refuse(
          server.url() + " has production's commits from after the capture's end" + LEFT_LIVE);
    }
    if (!point.signature().isIn(server)) {
      throw point.refuse(
          server.url()
              + " is no physical clone of production, or its recovery ended too early"
              + LEFT_LIVE);
    }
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
    requireNoClients(database, database.url().database());
  }

  /**
   * A standby that was promoted inside the window, or made a logical replica, is a clone in use.
   */
  static void requireUnused(Database server, RecoveryPoint point) {
    requireNoClients(server, point.database());
    List<String> later =
        server.isSuperuser()
            ? server.column(LATER_SUBSCRIPTIONS, point.signature().lastXid())
            : List.of();
    if (!later.isEmpty()) {
      throw Failure.refused(
          "%s may be a replica in use, since its subscription %s is newer than the capture. If it is your clone, disable that"
              .formatted(server.url(), later.getFirst()));
    }
  }

  private static void requireNoClients(Database server, String name) {
    List<String> users = server.column(CLIENTS, name);
    if (!users.isEmpty()) {
      throw Failure.refused(
          "%s has a session of %s. If it is your clone, end that, and keep others off it"
              .formatted(server.url().withDatabase(name), users.getFirst()));
    }
  }

  void requireUntouched(boolean upgraded) {
    List<String> objects = point.outline().differences(SchemaOutline.of(database), upgraded);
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
