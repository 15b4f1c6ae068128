package reprise.postgres.replay.execute;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.plan.format.Step;
import reprise.postgres.connection.Pipe;
import reprise.postgres.directions.Directions;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.SessionState;
import reprise.postgres.replay.change.Errors;
import reprise.postgres.replay.change.Untested;
import reprise.postgres.replay.compare.Answer;
import reprise.postgres.replay.compare.ExcusedAnswer;
import reprise.postgres.replay.compare.Judge;
import reprise.postgres.replay.compare.Mending;
import reprise.postgres.replay.compare.Preparations;
import reprise.postgres.replay.compare.RowFunctions;
import reprise.postgres.replay.compare.SecondQueries;
import reprise.postgres.replay.prepare.Fences;
import reprise.postgres.replay.prepare.StandIns;
import reprise.postgres.sql.text.PreparedTexts;
import reprise.replay.ReplayBackend;
import reprise.run.UntestedPart;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/** Runs one captured session's steps on its own connection, nearly all in one round trip each. */
final class ReplaySession implements ReplayBackend.Session {

  private final ReplayAttempt attempt;
  private final Env env;
  private final Preparations preparations;
  private final ArrayDeque<CompletableFuture<Outcome>> sentAhead = new ArrayDeque<>();
  private final SessionTrail trail = new SessionTrail();
  private @Nullable ReplayConnection connection;
  private @Nullable SessionState state;
  private @Nullable ExcludedReads excluded;
  private PreparedTexts prepared = new PreparedTexts(List.of());

  /** The try of the current statement that gave production's result. */
  private @Nullable Outcome matched;

  private final Map<Long, PlaceSearch> searches = new HashMap<>(0);
  private @Nullable SnapshotSearch snapshots;
  private @Nullable SharedSnapshots shared;

  /** In a slice, the last step of the transactions that are open at its cut. Otherwise 0. */
  long crossedUntil;

  /** That of the last step sent, if another may be sent before it is in. */
  private @Nullable Answer followable;

  /** Whether the next step was kept back, to be timed alone. */
  private boolean keptBack;

  private boolean closed;

  ReplaySession(ReplayAttempt attempt, Env env) {
    this.attempt = attempt;
    this.env = env;
    preparations = new Preparations(attempt);
  }

  @Override
  public CompletableFuture<Outcome> execute(long position, Step.Work work) {
    return runUnlessExcluded(position, work, null);
  }

  @Override
  public CompletableFuture<Outcome> execute(long position, Step.Work read, Runnable onSnapshot) {
    return runUnlessExcluded(position, read, onSnapshot);
  }

  private CompletableFuture<Outcome> runUnlessExcluded(
      long position, Step.Work work, @Nullable Runnable onSnapshot) {
    return excluded == null || !sentAhead.isEmpty()
        ? run(position, work, onSnapshot)
        : excluded.run(work, () -> run(position, work, onSnapshot));
  }

  private CompletableFuture<Outcome> run(
      long position, Step.Work work, @Nullable Runnable onSnapshot) {
    if (!sentAhead.isEmpty()) {
      return sentAhead.remove();
    }
    followable = null;
    Directions directions = Directions.decode(work.call().context());
    if (directions.action == Directions.Action.CONNECT) {
      byte[] encoded = Objects.requireNonNull(work.call().arguments().getFirst());
      return connect(SessionState.CODEC.decode(encoded), new RoundTrip.Owner(position, work));
    }
    ReplayConnection link = connection;
    if (link == null) {
      return CompletableFuture.failedFuture(
          Failure.failed(
              "a session's connection to the test server is gone, and its state with it"));
    }
    if (directions.action == Directions.Action.DISCONNECT) {
      return link.terminate().thenCombine(preparations.report(), (_, _) -> Exchange.NOTHING);
    }
    if (directions.action == Directions.Action.PREPARE) {
      return preparations
          .check(link, new RoundTrip.Owner(position, work), directions)
          .thenApply(_ -> Exchange.NOTHING);
    }
    ReplayShape shape = attempt.shapeOf(work.call().statement());
    if (directions.is(Directions.Flag.SHARES_SNAPSHOTS)) {
      SharedSnapshots current =
          shared == null ? new SharedSnapshots(link, attempt.snapshots) : shared;
      shared = current;
      link.owner = new RoundTrip.Owner(position, work);
      return directions.action == Directions.Action.NOTHING
          ? current.keepSnapshot()
          : admitted(
              shape,
              () ->
                  current.run(
                      directions, its -> send(link, position, work, directions, shape, its)));
    }
    releaseShared();
    if (sendsNothing(directions, shape)) {
      return CompletableFuture.completedFuture(Exchange.NOTHING);
    }
    if (crossedUntil > 0 && directions.is(Directions.Flag.SKIPS_LOCKED)) {
      if (position < crossedUntil) {
        directions.mayFitNowhere(Directions.Race.SHOWN);
      } else {
        directions.followContainedRaces();
      }
    }
    if (directions.is(Directions.Flag.KEEPS_SNAPSHOTS)) {
      SnapshotSearch current =
          snapshots == null ? new SnapshotSearch(attempt, link, directions) : snapshots;
      snapshots = directions.action == Directions.Action.NOTHING ? current : null;
      link.owner = new RoundTrip.Owner(position, work);
      return snapshots != null
          ? current.keepSnapshot()
          : admitted(
              shape,
              () ->
                  current.run(
                      directions,
                      shape,
                      its -> send(link, position, work, directions, shape, its)));
    }
    if (directions.is(Directions.Flag.SEEKS_PLACE)) {
      PlaceSearch current = searches.computeIfAbsent(directions.search, _ -> new PlaceSearch(link));
      if (!directions.is(Directions.Flag.PROVISIONAL)) {
        searches.remove(directions.search);
      }
      return admitted(
          shape,
          () -> current.run(directions, its -> send(link, position, work, directions, shape, its)));
    }
    if (onSnapshot != null && directions.is(Directions.Flag.BINDS_SECOND_QUERIES)) {
      return admitted(
          shape,
          () ->
              new SecondQueries(
                      new Sender(attempt, link, directions), work.call(), new Answer(directions))
                  .bindAndRun(
                      its -> send(link, position, work, directions, shape, its), onSnapshot));
    }
    boolean alone = keptBack || shape.sampling.nextGoesAlone();
    keptBack = false;
    Answer answer = new Answer(directions);
    answer.onBound = tellsSnapshot(work, shape) ? onSnapshot : null;
    followable = alone || goesAlone(directions, shape) || endsBatch(directions) ? null : answer;
    return admitted(shape, () -> send(link, position, work, directions, shape, answer));
  }

  private void releaseShared() {
    if (shared != null) {
      shared.release();
      shared = null;
    }
  }

  private CompletableFuture<Outcome> admitted(
      ReplayShape shape, Supplier<CompletableFuture<Outcome>> send) {
    return shape.unfenced
        ? attempt.admitUnfenced(Objects.requireNonNull(state)).thenCompose(_ -> send.get())
        : send.get();
  }

  @Override
  public boolean sendAhead(long position, Step.Work work) {
    ReplayConnection link = connection;
    if (followable == null
        || link == null
        || link.isPreparing()
        || (excluded != null && !excluded.letsAhead(work))) {
      return false;
    }
    Directions directions = Directions.decode(work.call().context());
    if (directions.is(Directions.Flag.SEEKS_PLACE)
        || directions.is(Directions.Flag.SHARES_SNAPSHOTS)
        || directions.is(Directions.Flag.KEEPS_SNAPSHOTS)) {
      return false;
    }
    ReplayShape shape = attempt.shapeOf(work.call().statement());
    if (sendsNothing(directions, shape)) {
      return sentAhead.add(CompletableFuture.completedFuture(Exchange.NOTHING));
    }
    if (tellsSnapshot(work, shape) || goesAlone(directions, shape)) {
      return false;
    }
    keptBack = shape.sampling.nextGoesAlone();
    if (keptBack) {
      return false;
    }
    followable.alone = false;
    var answer = new Answer(directions);
    answer.alone = false;
    followable = endsBatch(directions) ? null : answer;
    return sentAhead.add(send(link, position, work, directions, shape, answer));
  }

  /** Runs a step that is not the capture's, while nothing else is under way. */
  CompletableFuture<Outcome> runUnjudged(long position, Step.Work work) {
    Directions directions = Directions.decode(work.call().context());
    ReplayConnection link = connection;
    if (link == null || directions.action == Directions.Action.DISCONNECT) {
      return execute(position, work);
    }
    ReplayShape shape = attempt.shapeOf(work.call().statement());
    shape.meaning(work.call().statement(), prepared);
    link.owner = new RoundTrip.Owner(position, work);
    return admitted(shape, () -> sendUnjudged(link, work, directions, shape));
  }

  private CompletableFuture<Outcome> sendUnjudged(
      ReplayConnection link, Step.Work work, Directions directions, ReplayShape shape) {
    var answer = new Answer(directions);
    RoundTrip batch = new Sender(attempt, link, directions).send(work, shape, answer, false);
    return batch.answered.thenCompose(
        micros -> {
          link.timeouts.follow(batch, directions, shape, link.isIdle());
          Outcome outcome = answer.outcome(work.expected(), micros);
          return conclude(link, directions, work.expected(), outcome, answer);
        });
  }

  /**
   * A busy production makes quick reads look slow. To hear of such a snapshot early would cost more
   * than it gains.
   */
  private static boolean tellsSnapshot(Step.Work work, ReplayShape shape) {
    return work.snapshotNode()
        && (work.expected().micros() >= Request.SLOW_MICROS || !shape.sampling.isQuick());
  }

  private static boolean sendsNothing(Directions directions, ReplayShape shape) {
    return directions.isEmpty() && shape.lockCheck == null;
  }

  private static boolean goesAlone(Directions directions, ReplayShape shape) {
    return switch (directions.action) {
      case TRY, LAST_TRY, CONNECT, DISCONNECT, PREPARE -> true;
      default -> shape.needsAnswer || !directions.portals.isEmpty();
    };
  }

  private static boolean endsBatch(Directions directions) {
    return Judge.mayAskAgain(directions);
  }

  private CompletableFuture<Outcome> send(
      ReplayConnection link,
      long position,
      Step.Work work,
      Directions directions,
      ReplayShape shape,
      Answer answer) {
    CompletableFuture<Done> noted = preparations.ran(work.call().statement());
    String text = shape.meaning(work.call().statement(), prepared);
    try {
      attempt.migration().ifPresent(it -> it.apply(position, work, text, directions));
    } catch (Failure lostWrite) {
      followable = null;
      return CompletableFuture.failedFuture(lostWrite);
    }
    link.owner = new RoundTrip.Owner(position, work);
    Mending mending =
        directions.writtenTables.isEmpty() ? null : new Mending(attempt, link, directions, text);
    answer.mending = mending;
    var sender = new Sender(attempt, link, directions);
    CompletableFuture<Outcome> judged =
        mending == null
            ? sendAndJudge(sender, shape, answer, text)
            : sender
                .beginMended(mending, answer)
                .thenCompose(_ -> sendAndJudge(sender, shape, answer, text));
    return noted.thenCompose(_ -> judged);
  }

  private CompletableFuture<Outcome> sendAndJudge(
      Sender sender, ReplayShape shape, Answer answer, String text) {
    ReplayConnection link = sender.link();
    Directions directions = sender.directions();
    Step.Work work = link.owner.work();
    Mending mending = answer.mending;
    RoundTrip batch = sender.send(work, shape, answer, matched != null);
    Runaway runaway = Runaway.of(directions, shape, answer);
    batch.runaway = runaway;
    return batch
        .answered
        .thenApply(
            micros -> {
              if (mending != null) {
                mending.afterStatement();
              }
              link.timeouts.follow(batch, directions, shape, link.isIdle());
              Outcome outcome =
                  answer.outcome(work.expected(), shape.sampling.latency(micros, answer.alone));
              boolean ran = !outcome.failed() || (runaway != null && runaway.isStopped());
              attempt.examples.offer(
                  batch.owner, shape, directions, ran, outcome.micros(), trail, link.isIdle());
              return outcome;
            })
        .thenCompose(new Waits(attempt, link, batch, directions, shape, answer, text)::judge)
        .thenCompose(outcome -> sender.endTry(work, shape, answer, outcome))
        .thenCompose(outcome -> fitIfRowsTie(sender, batch, answer, text, outcome))
        .thenCompose(
            outcome ->
                answer.provisional
                    ? CompletableFuture.completedFuture(outcome)
                    : judge(sender, batch, answer, text, outcome));
  }

  /** A read's try with production's rows in another order fits if only ties explain that. */
  private CompletableFuture<Outcome> fitIfRowsTie(
      Sender sender, RoundTrip batch, Answer answer, String text, Outcome tried) {
    Directions directions = sender.directions();
    if (!answer.misordered || !directions.is(Directions.Flag.PLACES_A_READ)) {
      return CompletableFuture.completedFuture(tried);
    }
    Step.Work work = batch.owner.work();
    return new Judge(attempt, sender.link(), batch.owner.position(), work, directions, answer, text)
        .compare(tried, batch.notices)
        .thenApply(
            judged -> {
              answer.provisional = !judged.sameResultAs(work.expected());
              answer.undone = answer.provisional;
              answer.misordered = judged.isUndecided();
              return tried;
            });
  }

  private CompletableFuture<Outcome> judge(
      Sender sender, RoundTrip batch, Answer answer, String text, Outcome answered) {
    ReplayConnection link = sender.link();
    Directions directions = sender.directions();
    long position = batch.owner.position();
    Step.Work work = batch.owner.work();
    Mending mending = answer.mending;
    var judge = new Judge(attempt, link, position, work, directions, answer, text);
    return judge
        .compare(answered, batch.notices)
        .thenCompose(outcome -> conclude(link, directions, work.expected(), outcome, answer))
        .thenCompose(judge::excuse)
        .thenCompose(new ExcusedAnswer(attempt, work, directions, answer, text)::noteChanges)
        .thenCompose(
            judged ->
                mending == null
                    ? CompletableFuture.completedFuture(judged)
                    : mending.judge(judged, work))
        .thenCompose(judged -> attempt.judgeLogin(work, directions.action, text, judged))
        .thenCompose(judged -> noteUnseen(work, directions, text).thenApply(_ -> judged))
        .thenCompose(judged -> attempt.divergence.judge(position, work.expected(), judged));
  }

  /** Notes the changes that a step may have met, and that its answer does not show. */
  private CompletableFuture<Done> noteUnseen(Step.Work work, Directions directions, String text) {
    Untested untested = attempt.ticket.untested();
    if (directions.action == Directions.Action.APPLY) {
      return untested.anyUpgrade().map(attempt::leaveBypassesUntested).orElseGet(Futures::done);
    }
    CompletableFuture<Done> noted =
        untested.despiteStandIn(directions, text).map(attempt::remark).orElseGet(Futures::done);
    boolean isBlock = attempt.shapeOf(work.call().statement()).isBlock;
    for (UntestedPart part : untested.partsOf(directions, text, isBlock)) {
      noted = noted.thenCompose(_ -> attempt.leaveUntested(part));
    }
    Optional<String> view = untested.defining().refreshedBy(text);
    return view.isEmpty() ? noted : noted.thenCompose(_ -> attempt.noteRefresh(view.get()));
  }

  @Override
  public void close() {
    closed = true;
    releaseShared();
    attempt.closed(this);
    if (connection != null) {
      attempt.holders.connections.remove(connection);
      connection.close();
    }
  }

  Stream<ReplayConnection> connection() {
    return Stream.ofNullable(connection);
  }

  private CompletableFuture<Outcome> connect(SessionState captured, RoundTrip.Owner owner) {
    SessionState whole = captured.user().isEmpty() ? captured.as(attempt.ticket.user()) : captured;
    state = whole;
    trail.begin(owner.work());
    prepared = new PreparedTexts(captured.prepared());
    return attempt
        .logIn(captured)
        .thenApply(
            opened ->
                new ReplayConnection(
                    env, opened, SessionSetup.timeouts(captured, attempt.ticket), owner))
        .thenCompose(
            link -> {
              connection = link;
              link.application = captured.askedFor().getOrDefault(ExcludedReads.APPLICATION, "");
              if (!attempt.ticket.exclusions().isEmpty()) {
                excluded = new ExcludedReads(attempt, captured.user(), link);
              }
              link.keepsOwnStatements = !attempt.ticket.deallocates();
              link.onLoss = attempt::noteLoss;
              if (closed) {
                link.close();
              } else {
                attempt.holders.connections.add(link);
              }
              List<String> statements =
                  SessionSetup.statements(whole, attempt.ticket.databaseName());
              return CompletableFuture.allOf(requireRightDatabase(link), requireNoCrash(link))
                  .thenCompose(_ -> attempt.warmUp.runIfDue(this, link))
                  .thenCompose(_ -> setUp(link, statements))
                  .thenCompose(_ -> prepareAgain(link, whole));
            });
  }

  private CompletableFuture<Outcome> prepareAgain(ReplayConnection link, SessionState session) {
    var holders = new ArrayList<String>();
    var tries = new ArrayList<CompletableFuture<Done>>();
    for (String prepare : SessionSetup.prepares(session, attempt.ticket.databaseName())) {
      var answer = new Answer(Pipe.UNHEARD);
      link.send(prepare, List.of(), answer::noteError);
      tries.add(
          link.finish(answer::noteError)
              .answered
              .thenCompose(
                  _ -> {
                    if (answer.errorFields().isEmpty()) {
                      return Futures.done();
                    }
                    holders.add(link.unready.add(prepare));
                    return preparations.failed(link.owner.position(), prepare, answer);
                  }));
    }
    return Futures.all(tries).thenCompose(_ -> setUp(link, holders));
  }

  /** So no result that counts is from after a crash, which may have lost rows. */
  private CompletableFuture<?> requireNoCrash(ReplayConnection link) {
    if (!attempt.ticket.resumable()) {
      return Futures.done();
    }
    var answer = new Answer(Pipe.UNHEARD);
    link.send("TABLE reprise.no_crash", List.of(), answer);
    return link.finish(answer::noteError)
        .answered
        .thenAccept(
            _ -> {
              if (answer.tag.equals("SELECT 0")) {
                throw Failure.failed(Failure.Code.SESSION_LOST, "the test server has crashed");
              }
            });
  }

  /** Without a superuser each session asks, since no guard may stop it under a later run. */
  private CompletableFuture<?> requireRightDatabase(ReplayConnection link) {
    if (attempt.hasRightDatabase && !attempt.ticket.databaseName().borrowsRoles()) {
      return Futures.done();
    }
    var answer = new Answer(Pipe.UNHEARD);
    link.send(StandIns.UNPREPARED, List.of(), answer);
    return link.finish(answer::noteError)
        .answered
        .thenAccept(
            _ -> {
              if (!answer.tag.equals("SELECT 0")) {
                throw Failure.failed(
                    "another replay has taken the test database, or a test gateway uses another"
                        + " test server than this command: run `reprise up` with the same test URL"
                        + " on each gateway's machine, and replay again");
              }
              attempt.hasRightDatabase = true;
            });
  }

  private CompletableFuture<Outcome> setUp(ReplayConnection link, List<String> statements) {
    if (statements.isEmpty()) {
      return CompletableFuture.completedFuture(Exchange.NOTHING);
    }
    var answer = new Answer(Pipe.UNHEARD);
    statements.forEach(text -> link.send(text, List.of(), answer::noteError));
    return link.finish(answer::noteError)
        .answered
        .thenApply(
            micros -> {
              Outcome outcome = answer.outcome(Exchange.NOTHING, micros);
              if (outcome.failed()) {
                throw Failure.failed(
                    "a session's user or settings could not be taken on: "
                        + new String(outcome.sample(), UTF_8));
              }
              return Exchange.NOTHING;
            });
  }

  private CompletableFuture<Outcome> conclude(
      ReplayConnection link,
      Directions directions,
      Outcome expected,
      Outcome outcome,
      Answer answer) {
    Fences.requireUntouched(link.owner.position(), answer.errorFields());
    switch (directions.action) {
      case TRY, LAST_TRY -> {
        outcome = matched != null ? matched : outcome;
        boolean more = directions.action == Directions.Action.TRY;
        matched = more && outcome.sameResultAs(expected) ? outcome : null;
        if (matched != null && directions.is(Directions.Flag.FREES_SEQUENCES)) {
          // No further try needs its snapshot.
          Outcome found = matched;
          return setUp(link, List.of(Sender.FREE_ALL)).thenApply(_ -> found);
        }
      }
      case APPLY -> RowFunctions.requireSuccess(outcome);
      case SKIP -> outcome = Untested.because("this statement is not replayed");
      default -> {}
    }
    if (Errors.isDenial(outcome) && !Errors.isDenial(expected) && state != null) {
      outcome = Errors.withUser(outcome, state.user());
    }
    if (answer.tag.equals("DEALLOCATE ALL") || answer.tag.equals("DISCARD ALL")) {
      link.forgetPrepared();
    }
    if (answer.resetsUser && !outcome.failed() && state != null) {
      Outcome reset = outcome;
      return setUp(link, SessionSetup.login(state, attempt.ticket.databaseName().setter()))
          .thenApply(_ -> reset);
    }
    return CompletableFuture.completedFuture(outcome);
  }
}
