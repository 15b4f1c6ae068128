package reprise.store.consensus;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Callee;
import reprise.runtime.Disk;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Lineage;
import reprise.runtime.NodeStatus;
import reprise.runtime.RpcClient;
import reprise.runtime.RpcServer;
import reprise.store.consensus.Leader.Peer;
import reprise.store.consensus.Messages.Account;
import reprise.store.consensus.Messages.Ack;
import reprise.store.consensus.Messages.Append;
import reprise.store.consensus.Messages.Ballot;
import reprise.store.consensus.Messages.Candidacy;
import reprise.store.consensus.Messages.HandOver;
import reprise.store.consensus.Messages.Pulse;

/**
 * One of the three nodes that hold the log. It follows Raft, with pre-votes and leases, except that
 * a node cannot tell whether its disk is the one that it last wrote. So after each start:
 *
 * <ul>
 *   <li>It does nothing until it is <em>informed</em>: until both others have told it their terms,
 *       which covers every vote that it may have forgotten, and a {@link Meeting} has shown that
 *       all three logs are of one history.
 *   <li>It is <em>trusted</em> only once it holds all that a leader held, which covers every entry
 *       that it may have forgotten. An election takes two trusted votes, or else all three, and
 *       then only if no {@linkplain LossCheck loss} shows.
 * </ul>
 */
public final class Voter {
  public static final int COUNT = 3;

  private static final Logger LOG = LoggerFactory.getLogger(Voter.class);

  private static final int TICKS_TO_RETRY = 2;
  private static final int TICKS_OF_SPREAD = 3;
  private static final int TICKS_IN_TOUCH = Timeouts.ticks(Duration.ofMillis(500));
  private static final int TICKS_TO_GIVE_WAY = Timeouts.ticks(Duration.ofSeconds(2));
  private static final Duration VOTE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(1);
  private static final int ENTRIES_TO_STEP_BACK = 64;

  private final Env env;
  private final Listener listener;
  private final List<Peer> peers;
  private final Log log;
  private final TermFile termFile;
  private final Timeouts timeouts;
  private final LossCheck lossCheck;
  private final Meeting meeting;
  private final Crowding crowding;
  private final String host;

  private long term;
  private boolean informed;
  private boolean trusted;
  private long commitIndex;

  /** The index to reach in this term to become trusted, once a leader has named it. */
  private long catchUpIndex = Long.MAX_VALUE;

  private long lastLeaderTerm;
  private long promiseEnd;

  /** The latest term whose leader has said that it will never lead in it again. */
  private long handedOver;

  private int ticksToCampaign;
  private long patientTicks;
  private long inTouchTicks;

  /** For how long a follower could have served clients, and this leader could not. */
  private int strandedTicks;

  /** For how long only this leader's disk has hung. After a pause, its sync needs time to end. */
  private int hungTicks;

  private @Nullable Election election;
  private @Nullable Leader leader;

  /** The state machine that the log drives. */
  public interface Listener {
    void elected(Leader leader);

    void deposed();

    /** The commit index may have moved. */
    void committed();

    /** One voter's machine is much slower than the others. It may be told often. */
    void crowded(Theft theft);
  }

  /** An {@code eager} voter gives a silent leader up as soon as it safely can. */
  public Voter(
      Env env,
      String host,
      List<Callee> others,
      Log.Sizes sizes,
      boolean eager,
      Listener listener) {
    this.host = host;
    this.crowding = new Crowding(env);
    this.timeouts = new Timeouts(eager);
    this.env = env;
    this.listener = listener;
    this.peers = others.stream().map(it -> new Peer(it, new RpcClient(env, it))).toList();
    this.log = new Log(env, sizes, this::damaged);
    this.termFile = new TermFile(env);
    this.lossCheck = new LossCheck(env, termFile);
    this.meeting = new Meeting(env, peers, this::account);
    this.promiseEnd = env.nanoTime();
  }

  /** Completes once the disk has been read. */
  public CompletableFuture<Done> start(RpcServer server) {
    server.on(Messages.APPEND, this::append);
    server.on(Messages.VOTE, this::vote);
    server.answer(Messages.ACCOUNT, _ -> account());
    server.answer(
        Messages.HEARTBEAT,
        it -> new Pulse(heartbeat(it), trusted && inTouchTicks > 0, trusted, crowding.percent()));
    server.answer(Messages.HAND_OVER, this::takeOver);
    env.metrics()
        .gauge(
            "store_stolen_percent", "Processor time that went to other work.", crowding::percent);
    env.metrics().gauge("store_term", "Grows with each election.", () -> Eras.elections(term));
    env.metrics()
        .gauge(
            "store_election_timeout_millis",
            "How long a silent sequencer is waited for.",
            () -> timeouts.ticksToSuspect() * Timeouts.TICK.toMillis());
    env.metrics().gauge("store_trusted", "1 once this voter has caught up.", () -> trusted ? 1 : 0);
    env.metrics().gauge("store_log_index", "The last entry of the log.", log::lastIndex);
    env.metrics().gauge("store_log_start", "The first entry of the log.", log::firstIndex);
    env.metrics().gauge("store_log_cached_bytes", "The log's tail in memory.", log::cachedBytes);
    return log.open()
        .thenCompose(_ -> termFile.load())
        .thenApply(
            _ -> {
              term = Math.max(termFile.term.value(), log.lastTerm());
              noteEraOf(log.lastTerm());
              lossCheck.start();
              new LogScrubber(env, log).start();
              LOG.info("term {}, entries {} to {}", term, log.firstIndex(), log.lastIndex());
              Futures.detach(env, meeting.start().thenCompose(this::inform));
              Futures.every(env, Timeouts.TICK, this::tick);
              return Done.DONE;
            });
  }

  public Log log() {
    return log;
  }

  /** How far this node's log is known to be committed. */
  public long commitIndex() {
    return Math.min(commitIndex, log.lastIndex());
  }

  /** A few words for an operator. */
  public String standing() {
    if (!informed) {
      String obstacle = meeting.obstacle();
      return "waiting to hear from both other voters" + (obstacle.isEmpty() ? "" : ": " + obstacle);
    } else if (log.hangs()) {
      return "its disk hangs";
    } else if (leader != null) {
      return "taking over";
    } else if (!promised()) {
      return lossCheck.refuses() ? "refusing: commits may be lost" : "no sequencer";
    }
    return trusted ? "follower" : "catching up";
  }

  /** It has joined once it leads, or follows. */
  public NodeStatus.Joining joining() {
    if (lossCheck.refuses()) {
      throw Failure.failed(
          "the store refuses to serve, since commits may be lost. See \"When two disks go wrong\""
              + " in docs/internals/store.md");
    }
    return new NodeStatus.Joining(leader != null || promised(), meeting.mistake());
  }

  /** Whether a voter has left a log on this disk. */
  public static boolean hasLog(Disk disk) {
    return !disk.list(Log.FOLDER).isEmpty();
  }

  /** Its mark is the era of the log's last entry. */
  public Lineage lineage() {
    return new Lineage(Eras.of(log.lastTerm()), termFile.eras());
  }

  private Account account() {
    long committed = Math.max(lossCheck.committed(), log.firstIndex() - 1);
    return new Account(
        term,
        lineage(),
        log.lastIndex(),
        // A commit past the log's end may be of an era that it has lost.
        termFile.lostEras() ? Math.min(committed, log.lastIndex()) : committed);
  }

  private CompletableFuture<Done> inform(List<Account> others) {
    return termFile
        .noteEras(others.stream().flatMap(it -> it.lineage().known().stream()).toList())
        .thenApply(
            done -> {
              others.forEach(it -> observe(it.term()));
              informed = true;
              campaignAfter(TICKS_TO_RETRY);
              return done;
            });
  }

  private void noteEraOf(long someTerm) {
    Futures.detach(env, termFile.noteEras(List.of(Eras.of(someTerm))));
  }

  /** A node that refuses calls is not merely busy, so no patience is spent on it. */
  private void hurryIfGone(Peer peer) {
    peer.control()
        .call(Messages.ACCOUNT, Done.DONE, QUERY_TIMEOUT)
        .whenComplete(
            (_, error) -> {
              if (error != null && !promised() && election == null) {
                campaignAfter(0);
              }
            });
  }

  private void campaignAfter(int ticks) {
    ticksToCampaign = ticks + env.random().nextInt(TICKS_OF_SPREAD);
  }

  /** For that long, a silent leader or follower is taken to be busy and not gone. */
  public void expectStall(Duration stall) {
    patientTicks = Math.max(patientTicks, Timeouts.ticks(stall) + Timeouts.LONGEST);
  }

  /** A client and this node hear each other. A leader that has none gives way to one that has. */
  public void clientInTouch() {
    inTouchTicks = TICKS_IN_TOUCH;
  }

  private void tick() {
    timeouts.tick();
    if (crowding.tick()) {
      var thefts = new ArrayList<>(leader == null ? List.of() : leader.thefts());
      thefts.add(new Theft(host, crowding.percent()));
      crowding.standsOut(thefts).ifPresent(this::crowded);
    }
    if (timeouts.justOverdue() && leader == null) {
      peers.forEach(this::hurryIfGone);
    }
    boolean patient = patientTicks-- > 0;
    boolean inTouch = inTouchTicks-- > 0;
    strandedTicks =
        leader != null && !inTouch && !patient && leader.followerCouldServe()
            ? strandedTicks + 1
            : 0;
    hungTicks =
        leader != null && !patient && log.hangs() && leader.isOvertaken() ? hungTicks + 1 : 0;
    if (leader != null) {
      lossCheck.heard(leader.commitIndex());
      if (!leader.tick() && !patient) {
        resign("no follower answers");
      } else if (strandedTicks > TICKS_TO_GIVE_WAY) {
        resign("the gateways reach another voter, and not this one");
        campaignAfter(3 * Timeouts.LONGEST);
      } else if (hungTicks > Timeouts.LONGEST) {
        resign("its disk hangs");
        handedOver = term;
      }
    } else if (informed && --ticksToCampaign <= 0 && !promised() && !patient && !log.hangs()) {
      campaignAfter(TICKS_TO_RETRY);
      // A candidate waits for slow disks, and a trial for nobody.
      if (election == null || election.candidacy.trial()) {
        new Election(true, term + 1).canvass();
      }
    }
  }

  private void crowded(Theft theft) {
    listener.crowded(theft);
    if (theft.host().equals(host) && crowding.takeTurn()) {
      // The lease ends before the promises that it rests on.
      resign(theft.inWords());
      campaignAfter(3 * Timeouts.LONGEST);
      handedOver = term;
      var notice = new HandOver(term, theft);
      peers.forEach(peer -> peer.control().call(Messages.HAND_OVER, notice, QUERY_TIMEOUT));
    }
  }

  private Done takeOver(HandOver notice) {
    listener.crowded(notice.why());
    if (notice.term() == term) {
      handedOver = term;
      promiseEnd = env.nanoTime();
      patientTicks = 0;
      campaignAfter(1);
    }
    return Done.DONE;
  }

  private boolean promised() {
    return promiseEnd - env.nanoTime() > 0;
  }

  private void observe(long theirTerm) {
    if (theirTerm > term) {
      resign("term " + theirTerm + " has begun");
      term = theirTerm;
      noteEraOf(term);
      election = null;
      catchUpIndex = Long.MAX_VALUE;
    }
  }

  private void resign(String why) {
    if (leader != null) {
      LOG.info("no longer the sequencer: {}", why);
      Leader resigned = leader;
      leader = null;
      resigned.stop();
      campaignAfter(Timeouts.LONGEST);
      listener.deposed();
    }
  }

  private void damaged(long index) {
    LOG.warn("entry {} of the log is damaged; fetching it again from another node", index);
    resign("its log is damaged");
    election = null;
    trusted = false;
    catchUpIndex = Long.MAX_VALUE;
    commitIndex = Math.min(commitIndex, index - 1);
    log.truncateFrom(index);
  }

  private long heartbeat(long leaderTerm) {
    if (!informed) {
      throw Failure.unreachable("it has not heard from both other nodes since it started");
    }
    observe(leaderTerm);
    if (leaderTerm == term && term != handedOver) {
      election = null;
      promiseEnd = env.nanoTime() + Timeouts.PROMISE.toNanos();
      timeouts.heard(leaderTerm == lastLeaderTerm);
      lastLeaderTerm = leaderTerm;
      campaignAfter(timeouts.ticksToSuspect());
    }
    return term;
  }

  private CompletableFuture<Ack> append(Append append) {
    if (heartbeat(append.term()) != append.term()) {
      return completedFuture(new Ack(term, false, 0));
    }
    lossCheck.heard(append.commitIndex());
    long previous = append.previousIndex();
    if (previous < log.firstIndex() - 1) {
      return completedFuture(new Ack(term, false, log.firstIndex() - 1));
    }
    if (previous > log.lastIndex() || log.termAt(previous) != append.previousTerm()) {
      // A log that differs before its own origin is of a history that a restore has undone.
      if (!append.beginsLog() && previous >= log.firstIndex()) {
        long back = Math.max(log.firstIndex() - 1, previous - ENTRIES_TO_STEP_BACK);
        return completedFuture(
            new Ack(term, false, previous > log.lastIndex() ? log.lastIndex() : back));
      }
      log.truncateFrom(0);
      if (!append.beginsLog()) {
        return completedFuture(new Ack(term, false, 0));
      }
    }
    append.entries().forEach(this::store);
    long matched = append.endIndex();
    if (append.firstIndex() > log.firstIndex() && matched >= append.firstIndex()) {
      log.dropBefore(append.firstIndex());
    }
    catchUpIndex = Math.min(catchUpIndex, append.lastIndex());
    commitIndex = Math.max(commitIndex, Math.min(append.commitIndex(), matched));
    CompletableFuture<Ack> ack = log.sync().thenApply(_ -> acknowledge(append.term(), matched));
    listener.committed();
    return ack;
  }

  private void store(Entry entry) {
    if (entry.index() <= log.lastIndex()) {
      if (log.termAt(entry.index()) == entry.term()) {
        return;
      } else if (entry.index() <= commitIndex) {
        throw new IllegalStateException("committed entry " + entry.index() + " would be replaced");
      }
      log.truncateFrom(entry.index());
    }
    log.append(entry);
  }

  private Ack acknowledge(long leaderTerm, long matched) {
    if (leaderTerm != term || matched > log.lastIndex()) {
      return new Ack(term, false, log.lastIndex());
    }
    if (!trusted && matched >= catchUpIndex) {
      LOG.info("caught up with the sequencer at entry {}", matched);
      trusted = true;
    }
    return new Ack(term, true, matched);
  }

  /** A vote moves the term on, so there is one a term and no need to remember who got it. */
  private CompletableFuture<Ballot> vote(Candidacy candidacy) {
    boolean upToDate =
        candidacy.lastTerm() != log.lastTerm()
            ? candidacy.lastTerm() > log.lastTerm()
            : candidacy.lastIndex() >= log.lastIndex();
    boolean granted = leader == null && !promised() && candidacy.term() > term && upToDate;
    if (!informed) {
      // Its term may be of another history.
      return completedFuture(Ballot.NO_ANSWER);
    } else if (!granted && !candidacy.trial() && term == handedOver) {
      // The old leader's log is often the longest. Its quick refusal would end each election.
      return completedFuture(Ballot.NO_ANSWER);
    } else if (!granted || candidacy.trial()) {
      return completedFuture(ballot(granted));
    }
    observe(candidacy.term());
    campaignAfter(Timeouts.LONGEST);
    var ballot = ballot(true);
    return termFile
        .term
        .save(term)
        .thenApply(
            _ -> {
              campaignAfter(Timeouts.LONGEST);
              return ballot;
            });
  }

  private Ballot ballot(boolean granted) {
    return new Ballot(
        term, granted, trusted, lossCheck.committed(), termFile.isBlank() && log.lastIndex() == 0);
  }

  private final class Election {
    final Candidacy candidacy;
    private int answers;
    private final List<Ballot> grants = new ArrayList<>();

    Election(boolean trial, long forTerm) {
      candidacy = new Candidacy(trial, forTerm, log.lastTerm(), log.lastIndex());
      election = this;
    }

    void canvass() {
      Duration timeout = candidacy.trial() ? QUERY_TIMEOUT : VOTE_TIMEOUT;
      for (Peer peer : peers) {
        Futures.detach(
            env,
            peer.control()
                .call(Messages.VOTE, candidacy, timeout)
                .exceptionally(_ -> Ballot.NO_ANSWER)
                .thenAccept(this::count));
      }
    }

    private void count(Ballot ballot) {
      observe(ballot.term());
      if (!equals(election)) {
        return;
      }
      answers++;
      if (ballot.granted()) {
        grants.add(ballot);
      }
      if (ballot.granted() && ballot.trusted() && trusted) {
        won(false);
      } else if (grants.size() == peers.size() && lossCheck.allows(candidacy.lastIndex(), grants)) {
        won(true);
      } else if (answers == peers.size()
          || (!candidacy.trial() && !ballot.granted() && ballot.term() > 0)) {
        // One refusal ends a real election, or a split vote would wait for an absent third node.
        election = null;
      }
    }

    private void won(boolean byAll) {
      if (candidacy.trial()) {
        observe(byAll ? Eras.inNewEra(candidacy.term(), env.random()) : candidacy.term());
        var real = new Election(false, term);
        Futures.detach(env, termFile.term.save(term).thenRun(real::canvass));
        return;
      }
      LOG.info("elected sequencer for term {} at entry {}", term, log.lastIndex());
      election = null;
      trusted = true;
      leader = new Leader(env, log, term, peers, Voter.this::observe, listener::committed);
      listener.elected(leader);
    }
  }
}
