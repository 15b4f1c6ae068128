package reprise.replay.gate;

import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reprise.plan.format.StatementCache;
import reprise.replay.ReplayBackend;
import reprise.replay.protocol.Exchange;
import reprise.replay.protocol.GateControl.Beat;
import reprise.replay.protocol.GateControl.Broken;
import reprise.replay.protocol.GateControl.Join;
import reprise.replay.protocol.GateControl.Oldest;
import reprise.replay.protocol.GateTimes;
import reprise.runtime.Cluster;
import reprise.runtime.Env;

/** The lanes of an attempt that run on one loop, and the parts that run them. */
final class LaneGroup {
  final Peers peers;

  private final ReplayBackend.Sessions database;
  private final SessionProgress progress;
  private final Scheduler scheduler;
  private final Int2ObjectAVLTreeMap<HeldLane> lanes = new Int2ObjectAVLTreeMap<>();

  /** Its part of a {@link reprise.replay.protocol.GateControl.Report}. */
  record Standing(
      Oldest oldest,
      long nextDueMicros,
      int running,
      boolean starved,
      List<String> silentPeers,
      List<String> outOfReach,
      @Nullable Broken broken,
      GateTimes times) {}

  /**
   * @param neighbours takes notices to the node's other groups
   */
  LaneGroup(
      Env loop,
      Cluster cluster,
      ReplayBackend.Sessions database,
      Join join,
      List<Integer> ownLanes,
      Deadlines deadlines,
      Consumer<Peers.Notices> neighbours,
      Runnable onReplayed) {
    this.database = database;
    progress = new SessionProgress(join.marks());
    peers = new Peers(loop, cluster, join, progress, neighbours);
    scheduler =
        new Scheduler(loop, database, progress, peers, deadlines, join.unordered(), onReplayed);
    var statements = new StatementCache();
    var samples =
        new LaneResults.SampleBudget((double) ownLanes.size() / Math.max(1, join.lanes().size()));
    for (int lane : ownLanes) {
      lanes.put(
          lane,
          new HeldLane(
              loop, scheduler, statements, new LaneResults(samples), join.marks().get(lane)));
    }
  }

  /** Stops adding results to the answers once they pass {@code room} bytes. */
  List<Exchange.Answer> exchange(List<Exchange.Offer> offers, int room) {
    var answers = new ArrayList<Exchange.Answer>();
    for (Exchange.Offer offer : offers) {
      Exchange.Answer answer = lanes.get(offer.lane()).exchange(offer, room);
      room -= answer.results().stream().mapToInt(results -> results.bytes().length).sum();
      answers.add(answer);
    }
    return answers;
  }

  Standing beat(Beat beat) {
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
    return new Standing(
        furthestBehind == null ? Oldest.NONE : furthestBehind.oldest(),
        scheduler.nextDueMicros(),
        scheduler.running(),
        starved,
        peers.silent(),
        database.outOfReach(),
        scheduler.broken(),
        scheduler.takeTimes());
  }

  /** Any thread may ask. */
  boolean isBroken() {
    return scheduler.broken() != null;
  }

  void close() {
    scheduler.close();
    peers.close();
  }
}
