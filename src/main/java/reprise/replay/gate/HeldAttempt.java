package reprise.replay.gate;

import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.plan.format.StatementCache;
import reprise.replay.ReplayBackend;
import reprise.replay.protocol.Exchange;
import reprise.replay.protocol.GateControl.Beat;
import reprise.replay.protocol.GateControl.Join;
import reprise.replay.protocol.GateControl.Oldest;
import reprise.replay.protocol.GateControl.Report;
import reprise.replay.protocol.GateControl.Wish;
import reprise.runtime.Cluster;
import reprise.runtime.Env;

/** One gateway's share of an attempt: its lanes, and the parts that run them. */
final class HeldAttempt {
  private static final int ANSWER_BYTES = 4 << 20;

  final String name;
  final Peers peers;

  private final ReplayBackend.Sessions database;
  private final SessionProgress progress;
  private final Scheduler scheduler;
  private final Int2ObjectAVLTreeMap<HeldLane> lanes = new Int2ObjectAVLTreeMap<>();

  HeldAttempt(
      Env env, Cluster cluster, ReplayBackend.Sessions database, Join join, Runnable onReplayed) {
    name = join.attempt();
    this.database = database;
    progress = new SessionProgress(join.marks());
    peers = new Peers(env, cluster, join, progress);
    scheduler = new Scheduler(env, database, progress, peers, join.unordered(), onReplayed);
    var statements = new StatementCache();
    var samples = new LaneResults.SampleBudget();
    for (int lane : join.lanes()) {
      lanes.put(
          lane,
          new HeldLane(
              env, scheduler, statements, new LaneResults(samples), join.marks().get(lane)));
    }
  }

  List<Exchange.Answer> exchange(Exchange exchange) {
    var answers = new ArrayList<Exchange.Answer>();
    int room = ANSWER_BYTES;
    for (Exchange.Offer offer : exchange.lanes()) {
      Exchange.Answer answer = lanes.get(offer.lane()).exchange(offer, room);
      room -= answer.results().stream().mapToInt(results -> results.bytes().length).sum();
      answers.add(answer);
    }
    return answers;
  }

  Report beat(Beat beat, @Nullable Wish wish) {
    if (!beat.savedMarks().isEmpty()) {
      progress.settle(beat.savedMarks());
      lanes.forEach((lane, held) -> held.release(beat.savedMarks().get(lane)));
    }
    scheduler.follow(beat.pace());
    @Nullable HeldLane furthestBehind = null;
    boolean starved = false;
    for (HeldLane lane : lanes.values()) {
      lane.extendHorizon(beat.horizon());
      starved |= lane.isStarved();
      if (furthestBehind == null || lane.oldestPosition() < furthestBehind.oldestPosition()) {
        furthestBehind = lane;
      }
    }
    return new Report(
        furthestBehind == null ? Oldest.NONE : furthestBehind.oldest(),
        scheduler.nextDueMicros(),
        scheduler.running(),
        starved,
        peers.silent(),
        database.outOfReach(),
        scheduler.broken(),
        wish,
        scheduler.takeTimes());
  }

  boolean isBroken() {
    return scheduler.broken() != null;
  }

  void close() {
    scheduler.close();
    peers.close();
  }
}
