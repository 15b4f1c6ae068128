package reprise.replay.gate;

import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.replay.ReplayBackend;
import reprise.replay.protocol.Exchange;
import reprise.replay.protocol.GateControl;
import reprise.replay.protocol.GateControl.Beat;
import reprise.replay.protocol.GateControl.Claim;
import reprise.replay.protocol.GateControl.Holding;
import reprise.replay.protocol.GateControl.Join;
import reprise.replay.protocol.GateControl.Report;
import reprise.replay.protocol.GateControl.Wish;
import reprise.replay.protocol.RunStatus;
import reprise.run.RunLog;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.RpcServer;
import reprise.vault.Vault;
import reprise.vault.Vaults;

/** A test gateway's door for replays. It holds one attempt, and knows who may drive it. */
public final class Gate {
  private static final Logger LOG = LoggerFactory.getLogger(Gate.class);

  private final Env env;
  private final Cluster cluster;
  private final ReplayBackend backend;
  private final Vault vault;
  private Claim claim = new Claim("", 0);
  private int attemptNumber;
  private @Nullable HeldAttempt held;
  private @Nullable RunStatus status;
  private @Nullable Wish wish;
  private long lastBeat;
  private long replayed;

  private Gate(Env env, Cluster cluster, ReplayBackend backend) {
    this.env = env;
    this.cluster = cluster;
    this.backend = backend;
    vault = Vaults.connect(env, cluster);
  }

  public static void start(Env env, Cluster cluster, RpcServer control, ReplayBackend backend) {
    var gate = new Gate(env, cluster, backend);
    control
        .answer(GateControl.FENCE, gate::fence)
        .answer(GateControl.JOIN, gate::join)
        .answer(GateControl.BEAT, gate::beat)
        .answer(GateControl.LEAVE, gate::leave)
        .answer(GateControl.INQUIRE, _ -> gate.holding())
        .answer(GateControl.WISH, gate::wish)
        .answer(Exchange.METHOD, exchange -> gate.attempt(exchange.attempt()).exchange(exchange))
        .answer(Peers.NOTICES, notices -> gate.attempt(notices.attempt()).peers.hear(notices))
        .answer(Peers.ASK, question -> gate.attempt(question.attempt()).peers.answer(question));
    env.metrics()
        .counter(
            "replayed_requests",
            "Requests that replays ran through this gateway.",
            () -> gate.replayed);
  }

  private Holding fence(Claim newer) {
    if (newer.run().equals(claim.run())) {
      obey(newer);
    }
    return holding();
  }

  private Done join(Join join) {
    if (!join.claim().equals(claim)) {
      obey(join.claim());
    }
    if (join.number() > attemptNumber) {
      LOG.info(
          "joining attempt {} of run {} with {} lanes",
          join.number(),
          claim.run(),
          join.lanes().size());
      dropAttempt();
      attemptNumber = join.number();
      var sessions = SliceSessions.around(env, vault, backend.join(join.attempt()), join);
      held = new HeldAttempt(env, cluster, sessions, join, () -> replayed++);
    }
    return Done.DONE;
  }

  private Report beat(Beat beat) {
    if (beat.claim().run().equals(claim.run())) {
      obey(beat.claim());
    }
    Report report = attempt(beat.attempt()).beat(beat, wish);
    status = beat.status();
    lastBeat = env.nanoTime();
    wish = null;
    return report;
  }

  private Done leave(Claim leaving) {
    if (leaving.run().equals(claim.run())) {
      obey(leaving);
      dropAttempt();
    }
    return Done.DONE;
  }

  private Done wish(Wish wanted) {
    wish = wanted;
    return Done.DONE;
  }

  private void obey(Claim next) {
    if (next.run().equals(claim.run()) && next.term() < claim.term()) {
      throw RunLog.takenOver(claim.run());
    }
    if (!next.equals(claim)) {
      claim = next;
      attemptNumber = 0;
      wish = null;
    }
  }

  private Holding holding() {
    String attempt = held == null || held.isBroken() ? "" : held.name;
    return new Holding(
        claim,
        attempt,
        env.nanoTime() - lastBeat < GateControl.ABANDONED.toNanos() ? status : null);
  }

  private HeldAttempt attempt(String name) {
    if (held == null || !held.name.equals(name)) {
      throw Failure.refused("the gateway no longer holds the run's sessions");
    }
    return held;
  }

  private void dropAttempt() {
    if (held != null) {
      held.close();
    }
    held = null;
    status = null;
  }
}
