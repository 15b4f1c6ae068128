package reprise.postgres.replay.execute;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.Call;
import reprise.model.Done;
import reprise.model.Outcome;
import reprise.model.Statement;
import reprise.plan.format.Step;
import reprise.postgres.analysis.effects.Difference;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.Pipe;
import reprise.postgres.directions.Directions;
import reprise.postgres.raw.Exchange;
import reprise.postgres.replay.compare.Answer;
import reprise.postgres.sql.text.AccessMode;
import reprise.runtime.Futures;

/**
 * Runs the steps of a query that {@link Directions.Flag#KEEPS_SNAPSHOTS}. Its last step runs it
 * under each of those in turn, until it gives production's result. No commit waits for that. The
 * transaction of its last run stays open, as its session's.
 *
 * <p>If it calls changed functions, it is first run with production's definitions of those. Where
 * they give production's result, the changed ones must give it too.
 */
final class SnapshotSearch {
  /** A statement that has fitted nowhere this often in a row gets only its first snapshots. */
  private static final int MOST_MISFITS = 2;

  private static final int FEW = 4;

  private final ReplayAttempt attempt;
  private final ReplayConnection link;
  private final SnapshotKeeper.Exporter exporter;
  private final AccessMode accessMode;
  private final ArrayDeque<String> snapshots = new ArrayDeque<>();
  private boolean complete = true;

  /** Whether the one snapshot that is left gives production's result with production's code. */
  private boolean isFound;

  /** Takes the statement's first step, which begins its transaction. */
  SnapshotSearch(ReplayAttempt attempt, ReplayConnection link, Directions first) {
    this.attempt = attempt;
    this.link = link;
    exporter = attempt.snapshots.lease();
    accessMode = first.accessMode;
  }

  CompletableFuture<Outcome> keepSnapshot() {
    return !complete
        ? completedFuture(Exchange.NOTHING)
        : exporter
            .export()
            .thenApply(
                name -> {
                  complete = !name.isEmpty() && snapshots.add(name);
                  return Exchange.NOTHING;
                });
  }

  CompletableFuture<Outcome> run(
      Directions directions, ReplayShape shape, BoundQuery.Runner runner) {
    while (shape.misfits >= MOST_MISFITS && snapshots.size() > FEW) {
      snapshots.removeLast();
    }
    return findByFormerRoutines(directions)
        .thenCompose(_ -> tryNext(directions, runner))
        .whenComplete(
            (outcome, _) -> {
              exporter.release();
              boolean fits =
                  isFound
                      || (outcome != null && outcome.sameResultAs(link.owner.work().expected()));
              shape.misfits = fits ? 0 : Math.min(shape.misfits + 1, MOST_MISFITS);
            });
  }

  private CompletableFuture<Done> findByFormerRoutines(Directions directions) {
    String text = link.owner.work().call().statement().text();
    if (!directions.is(Directions.Flag.ONLY_RACED) || !attempt.ticket.isChangedCodeIn(text)) {
      return Futures.done();
    }
    return attempt
        .formerRoutines()
        .thenApply(it -> it.redirect(text))
        .thenCompose(
            former ->
                former.definitions().isEmpty()
                    ? Futures.done()
                    : tryFormer(former, directions, List.copyOf(snapshots).iterator()));
  }

  private CompletableFuture<Done> tryFormer(
      FormerRoutines.Redirected former, Directions captured, Iterator<String> untried) {
    if (!untried.hasNext()) {
      return Futures.done();
    }
    String snapshot = untried.next();
    Step.Work work = link.owner.work();
    Directions directions = Directions.decode(captured.encode());
    directions.flags.remove(Directions.Flag.PREPARED);
    var answer = new Answer(directions);
    sendBegin(link, "READ WRITE", snapshot, answer);
    link.send("SET LOCAL check_function_bodies = off", List.of(), answer::noteError);
    former.definitions().forEach(it -> link.send(it, List.of(), answer::noteError));
    Statement statement = work.call().statement();
    new Sender(attempt, link, directions)
        .run(
            new Call(
                statement.withText(former.statement(), statement.resultFormats()),
                work.call().arguments(),
                work.call().context()),
            answer);
    return link.finishOwn(Pipe.UNHEARD, false)
        .answered
        .thenCompose(
            micros -> {
              Outcome outcome = answer.outcome(work.expected(), micros);
              isFound = outcome.sameResultAs(work.expected());
              if (isFound) {
                snapshots.retainAll(List.of(snapshot));
              }
              return isFound || outcome.failed()
                  ? Futures.done()
                  : tryFormer(former, captured, untried);
            });
  }

  /** If its snapshots are lost, it runs under a new one. It is in doubt in any case. */
  private CompletableFuture<Outcome> tryNext(Directions directions, BoundQuery.Runner runner) {
    return begin(link, accessMode, snapshots.poll())
        .thenCompose(
            begun -> {
              if (!begun) {
                isFound = false;
                return tryNext(directions, runner);
              } else if (isFound) {
                directions.excuses.retainAll(Difference.OF_MESSAGES);
              }
              var answer = new Answer(directions);
              answer.provisional = !snapshots.isEmpty();
              return runner
                  .run(answer)
                  .thenCompose(
                      outcome -> {
                        directions.noteSent();
                        return answer.provisional
                            ? tryNext(directions, runner)
                            : completedFuture(outcome);
                      });
            });
  }

  /** Ends what the session has open, and begins a transaction. False if the snapshot is lost. */
  static CompletableFuture<Boolean> begin(
      ReplayConnection link, AccessMode accessMode, @Nullable String snapshot) {
    var answer = new Answer(Pipe.UNHEARD);
    sendBegin(link, accessMode.sql, snapshot, answer);
    return link.finishOwn(Pipe.UNHEARD, false)
        .answered
        .thenApply(_ -> answer.errorFields().isEmpty());
  }

  private static void sendBegin(
      ReplayConnection link, String mode, @Nullable String snapshot, Answer answer) {
    if (!link.isIdle()) {
      link.send("ROLLBACK", List.of(), Pipe.UNHEARD);
    }
    link.send("BEGIN ISOLATION LEVEL REPEATABLE READ " + mode, List.of(), Pipe.UNHEARD);
    if (snapshot != null) {
      link.send(
          "SET TRANSACTION SNAPSHOT " + Database.literal(snapshot), List.of(), answer::noteError);
    }
  }
}
