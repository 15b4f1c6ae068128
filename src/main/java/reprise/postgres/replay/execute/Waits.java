package reprise.postgres.replay.execute;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import reprise.model.Failure;
import reprise.model.Outcome;
import reprise.model.OutcomeBuilder;
import reprise.model.Request;
import reprise.model.Sensitive;
import reprise.plan.format.Step;
import reprise.postgres.analysis.effects.Difference;
import reprise.postgres.directions.Directions;
import reprise.postgres.replay.change.Errors;
import reprise.postgres.replay.compare.Answer;
import reprise.postgres.result.NoticeDigest;
import reprise.postgres.sql.text.Verb;
import reprise.runtime.Futures;

/**
 * Keeps a lock wait, a cancel, a delay or a server's fault from passing for one step's result.
 *
 * <p>Production's order leaves every lock free when it is needed. If one is not, its holder may be
 * waiting in the graph for this very step, where a live client would only have been held up. The
 * replay cannot go on in that order, and says nothing against the change that added the lock.
 *
 * @param text as {@link ReplayShape#meaning} gives it
 */
record Waits(
    ReplayAttempt attempt,
    ReplayConnection link,
    RoundTrip batch,
    Directions directions,
    ReplayShape shape,
    Answer answer,
    String text) {
  private static final String CANCELLED = "57014";
  private static final String LOCK_TIMED_OUT = "55P03";
  private static final Set<String> OF_LOCKS = Set.of(LOCK_TIMED_OUT, "40P01");

  /** The server's words that name only objects. Others may quote a statement or a row. */
  private static final Pattern WITHOUT_VALUES =
      Pattern.compile(
          "canceling statement due to [a-z ]+|deadlock detected|(while [a-z ]+\\(\\d+,\\d+\\)[a-z"
              + " ]*|could not obtain lock on [a-z ]*)relation \"[^\"]*\"|PL/pgSQL function [^']+"
              + " line \\d+ at [\\w ]+|SQL function \"[^\"]*\" statement \\d+");

  CompletableFuture<Outcome> judge(Outcome outcome) {
    if (Errors.isFault(outcome, answer.errorFields())
        && !outcome.sqlState().equals(batch.owner.work().expected().sqlState())) {
      throw Failure.failed(
          "%s met a fault of the test server, such as a full disk or too little memory (%s: %s)%s"
              .formatted(
                  batch.owner,
                  outcome.sqlState(),
                  Sensitive.of(answer.errorFields().getOrDefault('M', "")),
                  Errors.remedy(outcome, answer.errorFields())));
    }
    CompletableFuture<Boolean> cancelled = batch.cancelled;
    return cancelled == null
        ? judge(outcome, false)
        : cancelled.thenCompose(ours -> judge(outcome, ours));
  }

  private CompletableFuture<Outcome> judge(Outcome outcome, boolean lockWaitWasCancelled) {
    Runaway runaway = batch.runaway;
    if (runaway != null && !batch.overrun.isEmpty()) {
      runaway.stop(link, batch, batch.overrun, Futures::done);
    }
    return runaway != null && runaway.isStopped()
        ? runaway.conclude(attempt, link, outcome)
        : judgeLock(lockWaitWasCancelled ? asLockTimeout(outcome) : unlessCancelled(outcome));
  }

  private CompletableFuture<Outcome> judgeLock(Outcome outcome) {
    if (attempt.ticket.unordered()) {
      // Sessions that keep no order get in each other's way, as the user asked them to.
      return completedFuture(outcome);
    }
    Step.Work work = batch.owner.work();
    LockWait seen = batch.lockWait;
    if (!OF_LOCKS.contains(outcome.sqlState())
        || NoticeDigest.isByCode(outcome)
        || outcome.sqlState().equals(work.expected().sqlState())) {
      if (seen != null && seen.isWithinReplay() && !batch.brief && usesChangedCode()) {
        // It got the lock in the end, or its code caught the timeout.
        throw addedWait();
      }
      if (!batch.overrun.isEmpty()) {
        throw Failure.failed(batch.overrun);
      }
      return completedFuture(outcome);
    }
    if (directions.action == Directions.Action.NOTHING && shape.lockCheck != null) {
      // No probe can date the grant of a LOCK, so it may come before its holder's end.
      return completedFuture(work.expected());
    }
    // A try is undone. A command that commits by itself has no probe behind it either.
    if (batch.brief || (shape.verb == Verb.MAINTENANCE && link.isIdle())) {
      return completedFuture(outcome.undecided());
    }
    if (usesChangedCode() || (seen != null && !seen.isWithinReplay())) {
      throw addedWait();
    }
    if (work.check() == Request.Check.UNDECIDABLE && mayLockOtherRows()) {
      return completedFuture(outcome.undecided());
    }
    return attempt
        .judgeRace(directions.race, directions, work.expected(), outcome)
        .thenApply(
            judged -> {
              if (!judged.isUndecided()) {
                throw addedWait();
              }
              return judged;
            });
  }

  /** Captures before format 4 do not say what their doubts can cause. */
  private boolean mayLockOtherRows() {
    return directions.excuses.isEmpty() || directions.excuses.contains(Difference.DATA_ERROR);
  }

  /** A commit runs the deferred code of whatever came before it. */
  private boolean usesChangedCode() {
    return batch.owner.commits()
        ? !attempt.ticket.changedCode().isEmpty()
        : attempt.ticket.isChangedCodeIn(text);
  }

  private Failure addedWait() {
    return Failure.failed(describeAdded(batch, attempt.ticket, place()));
  }

  /** Says which lock a batch waited for, and which change may have added it. */
  static String describeAdded(RoundTrip batch, ReplayAttempt.Ticket ticket, String place) {
    LockWait seen = batch.lockWait;
    List<String> changes = ticket.overrides().mayLock();
    String cause =
        seen != null && !seen.isWithinReplay()
            ? "Replay again when nobody else uses the test database"
            : changes.isEmpty()
                ? "No routine, view, trigger or key was changed, so the server may lock otherwise"
                    + " than production's, or that granted the lock by chance"
                : "A replay keeps production's order, so it cannot judge a change that adds lock"
                    + " waits. Changed: "
                    + String.join(", ", changes);
    return "%s waited for a lock that it did not wait for in production%s%s. %s"
        .formatted(batch.owner, seen == null ? "" : ": " + seen, place, cause);
  }

  /** The server's own words on where it waited: the row or index, and the outermost routine. */
  private String place() {
    Map<Character, String> error = answer.errorFields();
    List<String> context = error.getOrDefault('W', "").lines().toList();
    var words = new LinkedHashSet<String>();
    if (batch.lockWait == null) {
      words.add(error.getOrDefault('M', "it timed out"));
    }
    if (!context.isEmpty()) {
      words.add(context.getFirst().startsWith("while ") ? context.getFirst() : context.getLast());
      words.add(context.getLast());
    }
    return words.isEmpty()
        ? ""
        : " (" + words.stream().map(Waits::marked).collect(joining("; ")) + ")";
  }

  private static String marked(String line) {
    return WITHOUT_VALUES.matcher(line).matches() ? line : Sensitive.of(line);
  }

  private static Outcome asLockTimeout(Outcome outcome) {
    if (!outcome.sqlState().equals(CANCELLED)) {
      throw Failure.failed(
          "the test server's clock was set back, and the cancel of a lock wait came too late");
    }
    return OutcomeBuilder.failed(LOCK_TIMED_OUT, "it waited too long for a lock", outcome.micros());
  }

  private static Outcome unlessCancelled(Outcome outcome) {
    if (outcome.sqlState().equals(CANCELLED) && !NoticeDigest.isByCode(outcome)) {
      throw Failure.failed("a statement was cancelled on the test server");
    }
    return outcome;
  }
}
