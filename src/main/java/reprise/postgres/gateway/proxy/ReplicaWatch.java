package reprise.postgres.gateway.proxy;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.connection.Standby;
import reprise.postgres.gateway.probe.Loss;
import reprise.postgres.gateway.probe.ReplicaProgress;
import reprise.postgres.gateway.record.RawWriter;
import reprise.postgres.gateway.record.ReplicaClock;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.raw.Snapshot;
import reprise.runtime.Env;

/**
 * Measures a replica's lag for one recording: it notes where the primary's log ends, and looks when
 * the replica has come there. It holds no snapshot or lock on either between its questions. While
 * one of them does not answer, the replica counts as standing still.
 */
final class ReplicaWatch {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaWatch.class);
  private static final Duration TICK = Duration.ofMillis(100);
  private static final Duration AFTER_A_FAILURE = Duration.ofSeconds(1);
  private static final long MOST_ENDS = ReplicaClock.MOST_LAG.dividedBy(TICK);
  private static final long BETWEEN_SNAPSHOTS_MICROS = 500_000;

  private static final String OF_PRIMARY =
      "SELECT pg_current_snapshot(), (extract(epoch FROM clock_timestamp()) * 1e6)::bigint";
  private static final String OF_REPLICA =
      """
      SELECT pg_last_wal_replay_lsn() - '0/0',
        coalesce(extract(epoch FROM pg_last_xact_replay_timestamp()) * 1e6, 0)::bigint
      """;

  /** The log ended there, or earlier, at that time. */
  private record End(long position, long clock) {}

  private final Env env;
  private final ServerUrl primary;
  private final ServerUrl replica;
  private final ReplicaProgress progress;
  private final RawWriter writer;
  private final ArrayDeque<End> ahead = new ArrayDeque<>();
  private volatile boolean over;
  private volatile ReplicaClock.Look look = new ReplicaClock.Look(0, 0, 0);
  private volatile @Nullable Snapshot snapshot;
  private long toldAt;
  private String complaint = "";

  ReplicaWatch(
      Env env, ServerUrl primary, ServerUrl replica, ReplicaProgress progress, RawWriter writer) {
    this.env = env;
    this.primary = primary;
    this.replica = replica;
    this.progress = progress;
    this.writer = writer;
  }

  void start() {
    progress.forget();
    Thread.ofPlatform().daemon().name("replica-watch").start(this::run);
    keepTicking();
  }

  /** How far the replica is known to be behind. */
  long lagMicros() {
    return over ? 0 : writer.clock.at(env.nanoTime()) - Math.max(look.reached(), writer.began);
  }

  /** Its lag holds the order back as a transaction of that age does. */
  GatewayControl.Open asOpen() {
    return new GatewayControl.Open(
        "the replica " + replica + ", which is behind",
        lagMicros() / 1000,
        GatewayControl.Kind.READING);
  }

  private void keepTicking() {
    Snapshot latest = snapshot;
    if (latest != null && latest.clock() - toldAt > BETWEEN_SNAPSHOTS_MICROS) {
      toldAt = latest.clock();
    } else {
      latest = null;
    }
    over = !writer.tick(look, latest);
    if (!over) {
      env.schedule(TICK, this::keepTicking);
    }
  }

  private void run() {
    while (!over) {
      try (var production = new Database(primary);
          var standby = new Database(replica)) {
        progress.forget();
        String unfit = Standby.whyUnfit(production, standby).orElse(null);
        if (unfit == null) {
          complaint = "";
          follow(production, standby);
        } else if (standby.text("SELECT pg_is_in_recovery()").equals("t")) {
          // Sessions find a promotion themselves, so that one with no clients costs no gap.
          var loss = Loss.unrecordable("the replica " + replica + " " + unfit);
          env.execute(() -> writer.gap(loss));
        }
      } catch (Failure away) {
        if (!complaint.equals(Failure.describe(away))) {
          complaint = Failure.describe(away);
          LOG.warn("the replica's lag is not known: {}", complaint);
        }
      }
      LockSupport.parkNanos(AFTER_A_FAILURE.toNanos());
    }
  }

  private void follow(Database production, Database standby) {
    while (!over) {
      List<String> there = production.rows(OF_PRIMARY).getFirst();
      long clock = Long.parseLong(there.getLast());
      writer.clock.observe(clock, 0, env.nanoTime());
      snapshot = Snapshot.parse(there.getFirst(), clock);
      ahead.addLast(new End(production.endOfLastRecord(), clock));
      if (ahead.size() > MOST_ENDS) {
        ahead.removeFirst();
      }
      long asked = writer.clock.at(env.nanoTime());
      List<String> here = standby.rows(OF_REPLICA).getFirst();
      long replayed = Long.parseLong(here.getFirst());
      progress.note(replayed, Long.parseLong(here.getLast()));
      long reached = look.reached();
      while (!ahead.isEmpty() && ahead.getFirst().position <= replayed) {
        reached = ahead.removeFirst().clock;
      }
      look = new ReplicaClock.Look(asked, replayed, reached);
      LockSupport.parkNanos(TICK.toNanos());
    }
  }
}
