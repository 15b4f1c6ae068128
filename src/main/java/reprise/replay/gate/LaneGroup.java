package reprise.replay.gate;

import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.plan.format.StatementCache;
import reprise.replay.ReplayBackend;
import reprise.replay.protocol.GateControl.Beat;
import reprise.replay.protocol.GateControl.Broken;
import reprise.replay.protocol.GateControl.Join;
import reprise.replay.protocol.GateControl.Oldest;
import reprise.replay.protocol.GateExchange;
import reprise.replay.protocol.GateTimes;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.HeapShare;

/** The lanes of an attempt that run on one loop, and the parts that run them. */
final class LaneGroup {
  final GatePeers peers;

  private final ReplayBackend.Sessions database;
  private final Scheduler scheduler;
  private final Int2ObjectAVLTreeMap<HeldLane> lanes = new Int2ObjectAVLTreeMap<>();

  /** Its part of a {@link reprise.replay.protocol.GateControl.Report}. */
  record Standing(
      Oldest oldest,
      long nextDueMicros,
      int running,
      boolean starved,
      boolean oldestStarved,
      List<String> silentPeers,
      List<String> outOfReach,
      @Nullable Broken broken,
      GateTimes times) {}

  /** {@code number} tells it from the gate's other groups. */
  LaneGroup(
      Env loop,
      Cluster cluster,
      ReplayBackend.Sessions database,
      Join join,
      List<Integer> ownLanes,
      Deadlines deadlines,
      SessionProgress progress,
      PageBudget pages,
      int number,
      Runnable onReplayed) {
    this.database = database;
    var waiters = new Waiters(loop, number, progress);
    peers = new GatePeers(loop, cluster, join, progress, waiters);
    scheduler =
        new Scheduler(
            loop, database, progress, waiters, peers, deadlines, join.unordered(), onReplayed);
    long heapBytes = loop.heapBytes() / Math.max(1, join.lanes().size()) * ownLanes.size();
    var statements = new StatementCache(HeapShare.REPLAY_RESULTS.of(heapBytes) / 2);
    var samples = new LaneResults.SampleBudget(HeapShare.REPLAY_RESULTS.of(heapBytes) / 2);
    for (int lane : ownLanes) {
      lanes.put(
          lane,
          new HeldLane(
              loop,
              scheduler,
              statements,
              pages.new Lane(),
              new LaneResults(samples),
              join.marks().get(lane)));
    }
  }

  /** Stops adding results to the answers once they pass {@code room} bytes. */
  List<GateExchange.Answer> exchange(List<GateExchange.Offer> offers, int room) {
    var answers = new ArrayList<GateExchange.Answer>();
    for (GateExchange.Offer offer : offers) {
      GateExchange.Answer answer = lanes.get(offer.lane()).exchange(offer, room);
      room -= answer.results().stream().mapToInt(results -> results.bytes().length).sum();
      answers.add(answer);
    }
    return answers;
  }

  Standing beat(Beat beat) {
    scheduler.checkSessions();
    if (!beat.savedMarks().isEmpty()) {
      lanes.forEach((lane, held) -> held.release(beat.savedMarks().get(lane)));
    }
    scheduler.follow(beat.pace());
    @Nullable HeldLane furthestBehind = null;
    boolean starved = false;
    for (HeldLane lane : lanes.values()) {
      lane.extendHorizon(beat.horizon(), beat.writeHorizon());
      starved |= lane.isStarved() && !lane.awaitsLargePage();
      if (furthestBehind == null || lane.oldestPosition() < furthestBehind.oldestPosition()) {
        furthestBehind = lane;
      }
    }
    List<String> outOfReach = database.outOfReach();
    // A login that the database turns away may need others to run and leave first.
    // But one that is only busy with thousands of logins seems out of reach too.
    starved |= scheduler.isLoggingIn() && (outOfReach.isEmpty() || scheduler.isMovingOn());
    return new Standing(
        furthestBehind == null ? Oldest.NONE : furthestBehind.oldest(),
        scheduler.nextDueMicros(),
        scheduler.running(),
        starved,
        furthestBehind != null && furthestBehind.isStarved(),
        peers.silent(),
        outOfReach,
        scheduler.broken(),
        scheduler.takeTimes());
  }

  /** The position of its first unfinished step, or the least that this can be. */
  long oldestPosition() {
    return lanes.values().stream().mapToLong(HeldLane::oldestPosition).min().orElse(Long.MAX_VALUE);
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
