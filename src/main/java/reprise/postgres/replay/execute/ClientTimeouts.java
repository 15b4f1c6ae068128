package reprise.postgres.replay.execute;

import static reprise.postgres.sql.text.TimeoutSettings.LOCK;
import static reprise.postgres.sql.text.TimeoutSettings.NAMES;
import static reprise.postgres.sql.text.TimeoutSettings.STATEMENT;
import static reprise.postgres.sql.text.TimeoutSettings.TRANSACTION;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import reprise.postgres.directions.Directions;
import reprise.postgres.sql.text.Durations;
import reprise.postgres.sql.text.SetCommand;

/**
 * Follows the timeouts that a session's client had in force, and tells when a replayed statement
 * has outlasted one. The server does not get them, since a busy moment would then fail a statement
 * and with it all that needs its writes. All times are in milliseconds.
 */
public final class ClientTimeouts {

  /** Far past a timeout is twice as long and this much more, which a busy machine may add. */
  private static final long MARGIN = 250;

  /** A statement seems endless after this long, and that many times what it took in production. */
  private static final long ENDLESS = 60_000;

  private static final int ENDLESS_FACTOR = 30;

  /** What is in force, and what a commit would leave in force. */
  private record Values(Map<String, Long> current, Map<String, Long> lasting) {}

  private final Map<String, Long> defaults = new HashMap<>();
  private final Map<String, Values> savepoints = new HashMap<>();
  private Values values = new Values(defaults, defaults);
  private Values committed;

  /** When the open transaction began in production, in microseconds. */
  private OptionalLong began = OptionalLong.empty();

  /** What its finished statements took there, and how much longer they took here. */
  private long captured;

  private long delay;

  /**
   * @param startup the settings that the session began with
   * @param settings those that it had changed when the capture began
   */
  ClientTimeouts(Map<String, String> startup, Map<String, String> settings) {
    for (String name : NAMES) {
      defaults.put(name, Durations.millis(startup.getOrDefault(name, "0")));
    }
    settings.forEach((name, value) -> set(name, value, false));
    committed = values;
  }

  void set(String name, String value, boolean local) {
    put(name, Durations.millis(value), local);
  }

  /**
   * Takes each step as it is answered.
   *
   * @param idle whether it left no transaction open
   */
  void follow(RoundTrip batch, Directions directions, ReplayShape shape, boolean idle) {
    boolean failed = batch.owner.work().expected().failed();
    if (directions.action == Directions.Action.RUN && !failed) {
      follow(shape);
    }
    if (idle) {
      boolean undone = failed || directions.action == Directions.Action.ROLL_BACK;
      committed = undone ? committed : new Values(values.lasting, values.lasting);
      values = committed;
      savepoints.clear();
      began = OptionalLong.empty();
      captured = 0;
      delay = 0;
    } else {
      began = OptionalLong.of(began.orElse(batch.owner.work().startMicros()));
      captured += batch.owner.capturedMillis();
      delay += Math.max(0, batch.runningMillis - batch.owner.capturedMillis());
    }
  }

  /** Which timeout the batch has run far past, in words, or empty. */
  String overrun(RoundTrip batch) {
    long own = batch.owner.capturedMillis();
    // The server turns a statement's timeout off before it commits.
    if (!batch.owner.commits() && isFarPast(STATEMENT, batch.runningMillis, own)) {
      return describe(batch.owner.named(), STATEMENT, batch.runningMillis, own);
    }
    long start = batch.owner.work().startMicros();
    long before = (start - began.orElse(start)) / 1000;
    long whole = before + delay + batch.runningMillis;
    return isFarPast(TRANSACTION, whole, before + own)
        ? describe("the transaction of " + batch.owner, TRANSACTION, whole, before + own)
        : "";
  }

  /** A commit that the client did not send has no time of its own in the capture. */
  boolean seemsEndless(RoundTrip batch) {
    long inProduction = batch.owner.capturedMillis() + (batch.owner.commits() ? captured : 0);
    return batch.ageMillis > ENDLESS + ENDLESS_FACTOR * inProduction;
  }

  /** After how long a lock wait would have failed for sure. */
  long farPastLockTimeout() {
    return farPast(LOCK);
  }

  private void follow(ReplayShape shape) {
    SetCommand setting = shape.setting;
    if (setting != null && setting.value().isPresent()) {
      set(setting.name(), setting.value().get(), setting.local());
    } else if (setting != null) {
      defaults.forEach(
          (name, millis) -> {
            if (setting.name().equals(name) || setting.name().equals(SetCommand.ALL)) {
              put(name, millis, setting.local());
            }
          });
    }
    switch (shape.verb) {
      case SAVEPOINT -> savepoints.put(shape.savepoint, values);
      case ROLLBACK_TO -> values = savepoints.getOrDefault(shape.savepoint, values);
      default -> {}
    }
  }

  private void put(String name, long millis, boolean local) {
    if (NAMES.contains(name)) {
      var current = new HashMap<>(values.current);
      var lasting = new HashMap<>(values.lasting);
      current.put(name, millis);
      lasting.put(name, millis);
      values = new Values(current, local ? values.lasting : lasting);
    }
  }

  /** What took longer than a timeout in production was not under that timeout. */
  private boolean isFarPast(String name, long here, long inProduction) {
    return here > farPast(name) && inProduction <= timeout(name) + MARGIN;
  }

  private long farPast(String name) {
    return timeout(name) == 0 ? Long.MAX_VALUE : 2 * timeout(name) + MARGIN;
  }

  private long timeout(String name) {
    return values.current.getOrDefault(name, 0L);
  }

  private String describe(String what, String name, long here, long inProduction) {
    return "%s ran for over %d ms, far past its client's %s of %d ms. It took %d ms in production"
        .formatted(what, here - Watchdog.TICK_MILLIS, name, timeout(name), inProduction);
  }
}
