package reprise.postgres.replay.execute;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reprise.model.Call;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.model.Sensitive;
import reprise.model.Statement;
import reprise.plan.format.Step;
import reprise.postgres.directions.Directions;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.SessionState;
import reprise.postgres.state.cut.ConstantLock;
import reprise.postgres.state.cut.Crossing;
import reprise.postgres.state.cut.SessionChange;
import reprise.replay.ReplayBackend;
import reprise.run.Slice;
import reprise.runtime.Futures;

/**
 * A session in a slice. It connects, and takes on its state, before the first step that it runs.
 *
 * <pre>
 * the transaction began   its statements        its commit, if it wrote
 * before the slice        are skipped           is applied as production's rows
 * in the slice            run, and are judged   runs, and is judged
 * after the slice         run                   runs
 * </pre>
 */
public final class SliceSession implements ReplayBackend.Session {
  private static final SessionState NOBODY =
      new SessionState("", Map.of(), Map.of(), List.of(), false);

  /** A policy may run an application's code, and is an error instead. */
  private static final Statement NO_POLICIES = Statement.plain("SET LOCAL row_security = off");

  private static final Statement BUILT_IN_ONLY =
      Statement.plain("SET LOCAL search_path = pg_catalog");
  private static final String NO_SUCH_STATEMENT = "26000";

  private final ReplayAttempt attempt;
  private final long id;
  private final Slice slice;
  private final CompletableFuture<Crossing> crossing;
  private final ReplaySession session;

  /** Null until the session has been brought across the cut. */
  private @Nullable Long ownUntil;

  private @Nullable CrossingLocks locks;
  private boolean hasCarriedLocks;

  /** The error of an earlier PREPARE that fails at the cut, as after a column is dropped. */
  private @Nullable Outcome unprepared;

  public SliceSession(
      ReplayAttempt attempt, long id, Slice slice, CompletableFuture<Crossing> crossing) {
    this.attempt = attempt;
    this.id = id;
    this.slice = slice;
    this.crossing = crossing;
    session = attempt.newSession();
  }

  @Override
  public CompletableFuture<Outcome> execute(long position, Step.Work work) {
    return run(position, work, () -> session.execute(position, work));
  }

  @Override
  public CompletableFuture<Outcome> execute(long position, Step.Work read, Runnable onSnapshot) {
    return run(position, read, () -> session.execute(position, read, onSnapshot));
  }

  @Override
  public boolean sendAhead(long position, Step.Work work) {
    return ownUntil != null
        && !skipsAcrossCut(position, work)
        && rivalOf(work).isEmpty()
        && session.sendAhead(position, work);
  }

  @Override
  public void close() {
    session.close();
  }

  private CompletableFuture<Outcome> run(
      long position, Step.Work work, Supplier<CompletableFuture<Outcome>> step) {
    if (ownUntil == null) {
      return crossing.thenCompose(it -> cross(it, position, work, step));
    }
    CompletableFuture<Outcome> done =
        skipsAcrossCut(position, work) || hasCarriedLocks
            ? underLocks(position, work, step)
            : step.get();
    Outcome missing = unprepared;
    if (missing != null) {
      done = done.thenApply(outcome -> unlessNeeded(missing, work, outcome));
    }
    return position <= ownUntil
        ? done
        : done.thenCompose(outcome -> leave(position, work, outcome));
  }

  private static Outcome unlessNeeded(Outcome unprepared, Step.Work work, Outcome outcome) {
    if (outcome.sqlState().equals(NO_SUCH_STATEMENT) && !outcome.sameResultAs(work.expected())) {
      require(unprepared);
    }
    return outcome;
  }

  private boolean skipsAcrossCut(long position, Step.Work work) {
    return position < session.crossedUntil
        && Directions.decode(work.call().context()).is(Directions.Flag.SKIPS_LOCKED);
  }

  /**
   * A session takes its advisory locks again only before its first step. So another connection
   * turns away a try for one that failed in production.
   */
  private List<Call> rivalOf(Step.Work work) {
    Call call = work.call();
    if (!hasCarriedLocks
        || !call.statement().text().toLowerCase(Locale.ROOT).contains("pg_try_advisory")) {
      return List.of();
    }
    byte[] run = new Directions(Directions.Action.RUN).encode();
    return ConstantLock.of(call.statement(), call.arguments())
        .filter(it -> it.wasTurnedAway(work.expected()))
        .map(
            it ->
                List.of(
                    new Call(BUILT_IN_ONLY, List.of(), run),
                    new Call(it.rival(), it.arguments(), run)))
        .orElse(List.of());
  }

  private CompletableFuture<Outcome> underLocks(
      long position, Step.Work work, Supplier<CompletableFuture<Outcome>> step) {
    var calls = new ArrayList<Call>(rivalOf(work));
    if (skipsAcrossCut(position, work)) {
      if (locks == null) {
        locks = new CrossingLocks(crossing.join());
      }
      boolean ownQueue = Directions.decode(work.call().context()).is(Directions.Flag.OWN_QUEUE);
      calls.addAll(locks.before(position, work.call().statement(), ownQueue));
    }

    if (calls.isEmpty()) {
      return step.get();
    }
    ReplaySession holder = attempt.newSession();
    var begin = new Directions(Directions.Action.RUN);
    begin.flags.add(Directions.Flag.BEGIN_READ_COMMITTED);
    return connect(holder, position)
        .thenCompose(
            _ ->
                holder.runUnjudged(
                    position, work(new Call(NO_POLICIES, List.of(), begin.encode()))))
        .thenCompose(_ -> Futures.forEach(calls, 1, it -> holder.runUnjudged(position, work(it))))
        .thenCompose(_ -> step.get())
        .thenCompose(
            outcome ->
                own(holder, position, new Directions(Directions.Action.ROLL_BACK))
                    .thenCompose(
                        _ -> own(holder, position, new Directions(Directions.Action.DISCONNECT)))
                    .thenApply(_ -> outcome))
        .whenComplete((_, _) -> holder.close());
  }

  private static CompletableFuture<Outcome> connect(ReplaySession own, long position) {
    return own.runUnjudged(
        position,
        work(
            new Call(
                Statement.plain(""),
                List.of(SessionState.CODEC.encode(NOBODY)),
                new Directions(Directions.Action.CONNECT).encode())));
  }

  private CompletableFuture<Outcome> cross(
      Crossing cuts, long position, Step.Work work, Supplier<CompletableFuture<Outcome>> step) {
    Crossing.Earlier earlier = cuts.earlier().get(id);
    if (earlier != null && position <= earlier.last()) {
      return position == earlier.commit() && !earlier.edits().isEmpty()
          ? apply(position, earlier.edits())
          : completedFuture(Outcome.ELSEWHERE);
    }
    if (Directions.decode(work.call().context()).action == Directions.Action.DISCONNECT) {
      return completedFuture(Outcome.ELSEWHERE);
    }
    List<SessionChange> changes = cuts.sessions().getOrDefault(id, List.of());
    return Futures.forEach(
            IntStream.range(0, changes.size()).boxed().toList(),
            1,
            i -> repeatFirst(position, changes.subList(i, changes.size())))
        .thenCompose(
            _ -> {
              session.crossedUntil =
                  cuts.earlier().values().stream()
                      .mapToLong(Crossing.Earlier::last)
                      .max()
                      .orElse(0);
              hasCarriedLocks = cuts.hasLocks();
              ownUntil = cuts.ownUntil().getOrDefault(id, slice.until());
              return run(position, work, step);
            });
  }

  private CompletableFuture<Done> repeatFirst(long position, List<SessionChange> changes) {
    SessionChange change = changes.getFirst();
    CompletableFuture<Outcome> done = session.runUnjudged(position, work(change.call()));
    return switch (change.kind()) {
      // Its PREPARE is left out, unless that came before the capture.
      case DEALLOCATE -> done.thenApply(_ -> Done.DONE);
      case PREPARE ->
          done.thenApply(
              it -> {
                unprepared = it.failed() ? it : unprepared;
                return Done.DONE;
              });
      case SET_AND_ROLL_BACK ->
          done.thenCompose(
              _ -> own(session, position, new Directions(Directions.Action.ROLL_BACK)));
      default ->
          done.thenApply(
              it ->
                  it.failed() && SearchConfigurations.isUnused(changes) ? Done.DONE : require(it));
    };
  }

  /** Another connection does it, since the session's settings or role might be in the way. */
  private CompletableFuture<Outcome> apply(long position, List<byte[]> steps) {
    ReplaySession writer = attempt.newSession();
    CompletableFuture<?> done = connect(writer, position);
    for (int i = 0; i < steps.size(); i++) {
      var directions = new Directions(Directions.Action.APPLY);
      directions.edits = steps.get(i);
      if (i == 0) {
        directions.flags.add(Directions.Flag.BEGIN_READ_COMMITTED);
      }
      done = done.thenCompose(_ -> own(writer, position, directions));
    }
    return done.thenCompose(_ -> own(writer, position, new Directions(Directions.Action.COMMIT)))
        .thenCompose(_ -> own(writer, position, new Directions(Directions.Action.DISCONNECT)))
        .thenCompose(_ -> attempt.divergence.judge(position, Exchange.NOTHING, Exchange.NOTHING))
        .whenComplete((_, _) -> writer.close())
        .thenApply(_ -> Outcome.ELSEWHERE);
  }

  /**
   * The slice that judges this request has production's rows for those that this one wrote, and so
   * would not see what a wrong one does to it.
   */
  private CompletableFuture<Outcome> leave(long position, Step.Work work, Outcome outcome) {
    boolean differs =
        work.kind() != Request.Kind.AUXILIARY
            && (work.check() != Request.Check.INTERRUPTED || outcome.isRefusal())
            && !outcome.isUndecided()
            && !outcome.sameResultAs(work.expected());
    return (differs
            ? attempt.remark(
                "request %d differed when it ran after those from %d to %d"
                    .formatted(position, slice.from(), slice.until()))
            : Futures.done())
        .thenApply(_ -> Outcome.ELSEWHERE);
  }

  private static CompletableFuture<Done> own(ReplaySession on, long position, Directions how) {
    return on.runUnjudged(position, work(new Call(Statement.plain(""), List.of(), how.encode())))
        .thenApply(SliceSession::require);
  }

  private static Done require(Outcome outcome) {
    if (outcome.failed()) {
      throw Failure.failed(
          "a session could not be brought across the cut: error "
              + outcome.sqlState()
              + ", "
              + Sensitive.of(new String(outcome.sample(), StandardCharsets.UTF_8)));
    }
    return Done.DONE;
  }

  private static Step.Work work(Call call) {
    return Step.Work.auxiliary(call, Exchange.NOTHING);
  }
}
