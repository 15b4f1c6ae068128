package reprise.store.cluster;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Callee;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Halt;
import reprise.runtime.Method;
import reprise.runtime.NodeStatus;
import reprise.runtime.RpcServer;
import reprise.store.consensus.Entry;
import reprise.store.consensus.Leader;
import reprise.store.consensus.Log;
import reprise.store.consensus.Theft;
import reprise.store.consensus.Voter;
import reprise.store.kv.Ledger;
import reprise.store.kv.LogRecord;

/**
 * A voter's ledger. On a follower it tracks the committed log. On the leader it is brought to the
 * log's end and handed to a {@link Sequencer}.
 */
final class Replica implements Voter.Listener {
  private final Env env;
  private final StoreLayout layout;
  private final Tuning tuning;
  private final RpcServer server;
  private final Voter voter;
  private final ShardClient shards;
  private final CrowdedVoters crowded = new CrowdedVoters();

  private Ledger ledger;
  private WindowClock windowClock;
  private RecentCommits recent;
  private long appliedIndex;
  private long appliedTerm;
  private boolean reading;

  /** The last timestamp that a gateway says was confirmed. */
  private long seen;

  private @Nullable Leader leader;
  private volatile @Nullable Sequencer sequencer;

  Replica(Env env, StoreLayout layout, int number, Tuning tuning, RpcServer server) {
    this.env = env;
    this.layout = layout;
    this.tuning = tuning;
    this.server = server;
    this.ledger = new Ledger(this::decided, tuning.keyBytes());
    this.windowClock = new WindowClock(env);
    this.recent = new RecentCommits(env.cacheBytes());
    this.shards = new ShardClient(env, layout);
    Callee self = layout.peers().get(number);
    List<Callee> others = layout.peers().stream().filter(it -> !it.equals(self)).toList();
    this.voter =
        new Voter(env, self.address().host(), others, tuning.log(), tuning.electsEagerly(), this);
    server.answerAs(layout.voters().get(number).identity()).answerAs(self.identity());
  }

  CompletableFuture<Done> start() {
    server.on(SequencerCalls.SNAPSHOT, begin -> serving().snapshot(begin));
    server.on(SequencerCalls.FOLLOW, this::follow);
    server.on(SequencerCalls.COMMIT, commit -> serving().commit(commit));
    server.answer(SequencerCalls.HOLD, this::hold);
    ask(
        SequencerCalls.NEXT_VALUES,
        (it, next) -> it.nextValues(next.sequence(), next.count(), next.snapshot()));
    server.on(SequencerCalls.SETTLE, lost -> serving().settle(lost));
    ask(SequencerCalls.SEQUENCES, (it, _) -> it.sequences());
    tell(SequencerCalls.ADVANCE_SEQUENCES, Ledger::advanceSequences);
    ask(SequencerCalls.IDENTITY, (it, _) -> it.identity());
    ask(SequencerCalls.LINEAGE, (_, _) -> voter.lineage());
    ask(SequencerCalls.OPEN_WINDOW, (it, folder) -> it.openWindow(folder, env.wallMicros()));
    ask(SequencerCalls.OPEN_FOLDER, (it, _) -> it.openFolder());
    ask(SequencerCalls.CLOSE_WINDOW, Ledger::closeWindow);
    ask(
        SequencerCalls.BEGIN_ATTEMPT,
        (it, a) -> it.beginAttempt(a.run(), a.first(), a.fault(), a.reached()));
    ask(SequencerCalls.END_RUN, (it, end) -> it.endRun(end.run(), end.attempt()));
    server.on(SequencerCalls.ADMIT, ask -> serving().admit(ask));
    ask(SequencerCalls.WRITE_AHEAD, (_, _) -> tuning.runAheadBytes());
    server.answer(SequencerCalls.CROWDED, crowded::during);
    tell(SequencerCalls.UNPIN, Ledger::unpin);
    tell(SequencerCalls.RESET, Ledger::reset);
    server.on(SequencerCalls.LOAD, load -> serving().load(load));
    server.on(SequencerCalls.FORGET_BELOW, low -> serving().forgetBelow(low));
    server.answer(
        SequencerCalls.PROGRESS,
        it -> {
          serving().runAhead(it.attempt()).advance(it.saved(), it.judged());
          return Done.DONE;
        });
    server.answer(
        SequencerCalls.EXPECT_STALL,
        millis -> {
          voter.expectStall(Duration.ofMillis(millis));
          return Done.DONE;
        });
    env.metrics()
        .gauge(
            "store_ticket_bytes",
            "First answers that a replay may ask for again.",
            () -> ledger.ticketBytes());
    env.metrics().gauge("store_sequencer", "1 on the sequencer.", () -> sequencer == null ? 0 : 1);
    server.answer(NodeStatus.DETAIL, _ -> sequencer != null ? "sequencer" : voter.standing());
    server.answer(NodeStatus.JOINING, _ -> voter.joining());
    return voter.start(server);
  }

  private <Q, R> void ask(Method<Q, R> method, BiFunction<Ledger, Q, R> decision) {
    server.on(method, request -> serving().durably(() -> decision.apply(ledger, request)));
  }

  private <Q> void tell(Method<Q, Done> method, BiConsumer<Ledger, Q> decision) {
    ask(
        method,
        (it, request) -> {
          decision.accept(it, request);
          return Done.DONE;
        });
  }

  /** Any thread may ask. */
  @Nullable LocalAttempt localAttempt() {
    Sequencer current = sequencer;
    return current == null ? null : current.local();
  }

  private CompletableFuture<SequencerCalls.Followed> follow(SequencerCalls.Follow follow) {
    return serving()
        .snapshot(follow.begin())
        .thenApply(
            it ->
                new SequencerCalls.Followed(
                    it, recent.take(follow.begin().client(), follow.applied(), it.timestamp())));
  }

  private long hold(SequencerCalls.Hold hold) {
    if (hold.gatewayInTouch()) {
      voter.clientInTouch();
    }
    seen = Math.max(seen, hold.seen());
    return sequencer == null || !sequencer.serves() ? 0 : serving().hold(hold);
  }

  private Sequencer serving() {
    if (sequencer == null || !sequencer.serves()) {
      throw Failure.unreachable("the store has no sequencer: too few of its nodes are up");
    } else if (seen > ledger.timestamp()) {
      throw new Halt(
          "the store has lost commits: its log ends at timestamp %d, and a gateway had %d confirmed. See \"When two disks go wrong\" in docs/internals/store.md"
              .formatted(ledger.timestamp(), seen));
    }
    return sequencer;
  }

  private void decided(LogRecord record) {
    if (sequencer == null) {
      throw new IllegalStateException("only the sequencer decides");
    }
    recent.add(record);
    sequencer.record(record);
  }

  @Override
  public void elected(Leader elected) {
    leader = elected;
    layout.shards().forEach(elected::addReader);
    catchUp();
  }

  @Override
  public void deposed() {
    leader = null;
    if (sequencer != null) {
      sequencer.stop();
      sequencer = null;
      // Some of them may be dropped, and their timestamps used again.
      recent = new RecentCommits(env.cacheBytes());
      appliedIndex = voter.log().lastIndex();
      appliedTerm = voter.log().termAt(appliedIndex);
    }
  }

  @Override
  public void crowded(Theft theft) {
    ledger.runName().ifPresent(run -> crowded.add(run, theft));
  }

  @Override
  public void committed() {
    if (sequencer != null) {
      sequencer.committed();
    } else {
      catchUp();
    }
  }

  private void catchUp() {
    if (reading || sequencer != null) {
      return;
    }
    Log log = voter.log();
    if (appliedIndex > log.lastIndex()
        || (appliedIndex >= log.firstIndex() && log.termAt(appliedIndex) != appliedTerm)) {
      // The ledger holds decisions that a later leader has dropped, so it is built again.
      ledger = new Ledger(this::decided, tuning.keyBytes());
      windowClock = new WindowClock(env);
      appliedIndex = 0;
    }
    long target = leader == null ? voter.commitIndex() : log.lastIndex();
    long from = Math.max(appliedIndex + 1, log.firstIndex());
    if (from <= target) {
      reading = true;

      Futures.detach(env, log.read(from, target).thenAcceptAsync(this::apply, env));
    } else if (leader != null) {
      sequencer = new Sequencer(env, leader, ledger, windowClock, log, shards, tuning);
      sequencer.start();
    }
  }

  private void apply(List<Entry> entries) {
    reading = false;
    for (Entry entry : entries) {
      StoreRecords.forEach(
          entry,
          record -> {
            ledger.apply(record);
            windowClock.observe(record);
          });
      appliedIndex = entry.index();
      appliedTerm = entry.term();
    }
    catchUp();
  }
}
