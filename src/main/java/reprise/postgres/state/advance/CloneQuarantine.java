package reprise.postgres.state.advance;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.state.base.OwnersRights;
import reprise.postgres.state.scan.ContentDigests;

/**
 * Stops what a clone's server does by itself on production's behalf, in all its databases. What
 * only a statement can set off is cut off by {@link reprise.postgres.state.base.Remotes}.
 */
record CloneQuarantine(Database server) {
  private static final Logger LOG = LoggerFactory.getLogger(CloneQuarantine.class);

  /**
   * A drop would reach the publisher if the subscription still named a slot, or was copying a
   * table.
   */
  private static final String SUBSCRIPTIONS =
      """
      SELECT format(command, subname) FROM pg_subscription s JOIN pg_database d ON d.oid = subdbid, LATERAL (VALUES
        (1, subenabled, 'ALTER SUBSCRIPTION %I DISABLE'),
        (2, subslotname IS NOT NULL AND pg_has_role(subowner, 'USAGE'), 'ALTER SUBSCRIPTION %I SET (slot_name = NONE)'),
        (3, pg_has_role(subowner, 'USAGE')
          AND NOT EXISTS (SELECT FROM pg_subscription_rel WHERE srsubid = s.oid AND srsubstate <> 'r'),
          'DROP SUBSCRIPTION %I')) AS steps (step, due, command)
      WHERE datname = current_database() AND due ORDER BY step
      """;

  /** The tables in which pg_cron, pgAgent, TimescaleDB and pg_timetable list their jobs. */
  private static final String LISTS =
      """
      (VALUES ('cron', 'job', 'active'), ('pgagent', 'pga_job', 'jobenabled'),
          ('_timescaledb_config', 'bgw_job', 'scheduled'), ('timetable', 'chain', 'live')) AS lists (space, list, switch)
        JOIN pg_namespace n ON nspname = space JOIN pg_class c ON relnamespace = n.oid AND relname = list
        JOIN pg_attribute ON attrelid = c.oid AND attname = switch
          AND (space <> 'cron' OR EXISTS (SELECT FROM pg_extension WHERE extname = 'pg_cron'))
      """;

  /** True of a table {@code c} to which neither this nor an extension's own job writes. */
  static final String LEFT_ALONE =
      ContentDigests.USERS_OWN + " AND c.oid NOT IN (SELECT c.oid FROM " + LISTS + ")";

  private static final String JOBS =
      "SELECT format('UPDATE %s SET %I = false WHERE %2$I', c.oid::regclass, switch),"
          + " pg_get_userbyid(relowner) FROM "
          + LISTS
          + """
          WHERE space <> 'cron' OR pg_has_role(relowner, 'USAGE')
            OR EXISTS (SELECT FROM pg_stat_activity WHERE application_name = 'pg_cron scheduler')
              AND NOT EXISTS (SELECT FROM pg_settings WHERE name = 'cron.launch_active_jobs' AND setting = 'off')
          """;

  /** The commands that turn each such event trigger off, and on again. */
  private static final String FIRING_ON_REPLICAS =
      """
      SELECT format('ALTER EVENT TRIGGER %I DISABLE', evtname),
        format('ALTER EVENT TRIGGER %I ENABLE %s', evtname, CASE evtenabled WHEN 'A' THEN 'ALWAYS' ELSE 'REPLICA' END)
      FROM pg_event_trigger WHERE evtenabled IN ('A', 'R') AND pg_has_role(evtowner, 'USAGE')
      """;

  private static final String ARCHIVING =
      """
      SELECT name, source FROM pg_settings WHERE name IN ('archive_command', 'archive_library')
        AND setting NOT IN ('', 'true') AND current_setting('archive_mode') <> 'off'
      """;

  private static final String ABSENT_STANDBYS =
      """
      SELECT name, source FROM pg_settings WHERE name = 'synchronous_standby_names' AND setting <> ''
        AND NOT EXISTS (TABLE pg_stat_replication)
      """;

  /** Only from version 17 on are there such triggers, and that column. */
  private static final String HAS_LOGIN_TRIGGERS =
      "SELECT FROM pg_database d WHERE datname = ? AND to_jsonb(d) ->> 'dathasloginevt' = 'true'";

  /** For sessions that set off no login trigger, whose writes would look like someone's edits. */
  ServerUrl urlOf(String database) {
    ServerUrl url = server.url().withDatabase(database);
    return server.isSuperuser() && !server.rows(HAS_LOGIN_TRIGGERS, database).isEmpty()
        ? url.withoutEventTriggers()
        : url;
  }

  /** It may be repeated. */
  void impose() {
    server.pairs(ABSENT_STANDBYS).forEach((name, source) -> set(name, "", source));
    server.pairs(ARCHIVING).forEach(this::stopArchiving);
    for (String name : server.column("SELECT datname FROM pg_database WHERE datallowconn")) {
      try (Database database =
          Database.ifAnswering(
                  urlOf(name),
                  why -> LOG.warn("any jobs in the database {} may still run: {}", name, why))
              .orElse(null)) {
        if (database != null) {
          database.execute("SET default_transaction_read_only = off");
          dropSubscriptions(database);
          stopJobs(database);
        }
      }
    }
    List<String> left = server.column("SELECT subname FROM pg_subscription WHERE subenabled");
    if (!left.isEmpty()) {
      throw Failure.refused(
          "the clone would take changes away from production: disable its subscription "
              + left.getFirst());
    }
  }

  private static void dropSubscriptions(Database database) {
    List<String> commands = database.column(SUBSCRIPTIONS);
    if (!commands.isEmpty()) {
      unaudited(database, () -> run(database, commands));
    }
  }

  /** A scheduler's trigger tells it of the change, unless that has been cut off by now. */
  private static void stopJobs(Database database) {
    Map<String, String> owners = database.pairs(JOBS);
    if (!owners.isEmpty() && !database.text("SELECT to_regnamespace('reprise')").isEmpty()) {
      database.execute("SET session_replication_role = replica");
    }
    owners.forEach(
        (command, owner) -> {
          // Any user could have made such a table, and given it a trigger.
          Runnable stop = () -> run(command, it -> OwnersRights.execute(database, owner, it));
          if (command.startsWith("UPDATE cron.")) {
            stop.run();
          } else {
            unaudited(database, stop);
          }
        });
  }

  /** A user who may not mute event triggers is refused later, once the clone is harmless. */
  private static void unaudited(Database database, Runnable work) {
    String role = database.text("SHOW session_replication_role");
    try {
      database.muteEventTriggers();
    } catch (Failure denied) {
      LOG.warn("event triggers will see what follows: {}", Failure.describe(denied));
    }
    Map<String, String> unmuted = database.pairs(FIRING_ON_REPLICAS);
    unmuted.keySet().forEach(database::execute);
    try {
      work.run();
    } finally {
      unmuted.values().forEach(database::execute);
    }
    if (!database.text("SHOW session_replication_role").equals(role)) {
      database.execute("SET session_replication_role = " + role);
    }
  }

  /** In words, the rows that it may have made unlike production's. */
  static List<String> stoppedJobs(Database database) {
    return database.column(
        "SELECT 'the live jobs of ' || c.oid::regclass FROM "
            + LISTS
            + " WHERE pg_relation_size(c.oid) > 0");
  }

  /** Drops the logins to foreign servers, with their passwords. */
  static void dropUserMappings(Database database) {
    run(
        database,
        database.column(
            "SELECT format('DROP USER MAPPING FOR %I SERVER %I', usename, srvname) FROM"
                + " pg_user_mappings"));
  }

  /** A managed service has no superuser, and gives each clone an archive of its own. */
  private void stopArchiving(String setting, String source) {
    if (server.isSuperuser()) {
      // With an empty command the server would keep all its WAL.
      set("archive_command", "true", source);
      if (setting.equals("archive_library")) {
        set(setting, "", source);
      }
    } else {
      LOG.warn(
          "the clone archives its WAL: make sure that its {} does not lead to production's archive",
          setting);
    }
  }

  private void set(String name, String value, String source) {
    if (source.equals("command line")) {
      throw Failure.refused(
          "the clone has production's %s on its command line: restart it without".formatted(name));
    }
    run(server, List.of("ALTER SYSTEM SET %s = '%s'".formatted(name, value)));
    server.rows("SELECT pg_reload_conf()");
  }

  private static void run(Database database, List<String> commands) {
    commands.forEach(command -> run(command, database::execute));
  }

  private static void run(String command, Consumer<String> session) {
    try {
      session.accept(command);
      LOG.warn("to make the clone harmless: {}", command);
    } catch (Failure denied) {
      throw Failure.refused(
          "the clone is not harmless, since the test URL's user may not run %s. See docs/guides/postgres-clones.md. %s"
              .formatted(command, Failure.describe(denied)));
    }
  }
}
