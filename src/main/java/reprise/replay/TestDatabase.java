package reprise.replay;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.capture.Manifest;
import reprise.capture.Uncertainty;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.TableDigests;
import reprise.runtime.Futures;
import reprise.runtime.Progress;

/** The test database, as the coordinator sees it. */
public interface TestDatabase {
  /** Puts the capture's base in place. Refused for production's own database. */
  default CompletableFuture<Done> restore(Manifest capture, Progress progress) {
    return restoreIf(Futures::done, capture, progress);
  }

  /**
   * Restores unless {@code stillWanted} fails. A command can sleep between the two, so a restore
   * that overwrites must fail if another command's run has begun by then.
   */
  CompletableFuture<Done> restoreIf(
      Supplier<CompletableFuture<Done>> stillWanted, Manifest capture, Progress progress);

  Slicer slicer();

  /**
   * Says whether the run that begins next has restored for itself. If so, a change to the schema
   * since is someone else's write, and no change to be tested.
   */
  default void expectAsRestored(boolean expected) {}

  /** Refused unless the rows are the capture's base and the capture can be replayed here. */
  CompletableFuture<Done> checkReady(Manifest capture);

  /** Whether any one gate can hold all sessions of the capture that was last found ready. */
  default boolean fitsOneGate() {
    return false;
  }

  /** Whether it answers within a few seconds. One whose gates run inside it need not ask. */
  default CompletableFuture<Boolean> answers() {
    return CompletableFuture.completedFuture(true);
  }

  /**
   * Begins an attempt at a run, fences the one before, and returns what gateways join it with.
   *
   * <p>A later attempt repeats requests that may have run already. The database must answer those
   * as it first did, with no second effect. One that cannot fails, and the run is inconclusive. One
   * that was put back from a backup, and so lacks some of the previous attempt's commits, refuses.
   */
  CompletableFuture<String> beginAttempt(Manifest capture, NextAttempt next);

  /**
   * Gets an attempt that began while its capture recorded ready for all that has been published
   * before this call, or for the whole capture once it has stopped. No request of a later segment
   * may start before it completes. It may be repeated, and is refused as {@link #checkReady} is.
   *
   * @param gateways those that have joined the attempt
   * @return why the run must start over from a new restore, or empty
   */
  default CompletableFuture<Optional<String>> admit(
      Manifest capture, String attempt, List<String> gateways) {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /** Whether a run can go on in a later attempt. If not, a silent gateway is worth waiting for. */
  boolean canRepeat();

  /**
   * Whether it can be restored to the capture's cuts, though it cannot repeat requests. A whole run
   * then goes on from one of those.
   */
  default CompletableFuture<Boolean> resumesAtCuts(Manifest capture) {
    return CompletableFuture.completedFuture(false);
  }

  /**
   * Promises that no later attempt will repeat a request below this position. Where attempts can be
   * repeated, it completes only once all earlier answers are durable, and fails if the attempt is
   * over.
   *
   * @return the timestamp up to which its commits are durable, or 0 if it has none
   */
  CompletableFuture<Long> forgetBelow(String attempt, long position);

  /**
   * Tells up to which positions results are saved and judged. A database that keeps old rows for
   * later attempts runs no further ahead of them than it has room for.
   */
  default CompletableFuture<Done> reportProgress(String attempt, long saved, long judged) {
    return Futures.done();
  }

  /** How many bytes of commits may lie between a request that starts and an unfinished one. */
  default CompletableFuture<Long> writeAhead() {
    return CompletableFuture.completedFuture(Long.MAX_VALUE);
  }

  /** Whether every later attempt would fail in that way too. */
  default boolean isLasting(Failure.Code cause) {
    return false;
  }

  /** The doubts of an attempt that was cut short. It fails if they cannot be known. */
  default CompletableFuture<List<Uncertainty>> doubtsSoFar(Manifest capture, String attempt) {
    return CompletableFuture.failedFuture(Failure.refused("only a finished run can be judged"));
  }

  /** For a control's check, which only PostgreSQL has. */
  default CompletableFuture<Repeatability> repeatabilityOf(Manifest capture) {
    return CompletableFuture.failedFuture(Failure.refused("only PostgreSQL has a control"));
  }

  /** Stores what it can tell of a finished run's speed. It never fails, and changes no result. */
  default CompletableFuture<Done> saveProfile(String run) {
    return Futures.done();
  }

  /** Comes once a run's sessions are given up before its end. It never fails. */
  default CompletableFuture<Done> release() {
    return Futures.done();
  }

  /**
   * What {@link #finish} will give, unless rows that nobody wrote have changed.
   *
   * @param undecided the tables that only scans can judge. The state has them as differing, and in
   *     doubt.
   */
  record BeforeScans(FinalState state, List<String> undecided) {}

  /** Empty if {@link #finish} waits for no scan of production. */
  default CompletableFuture<Optional<BeforeScans>> finishWrittenRows(
      Manifest capture, String attempt) {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /** Ends the run. It may be repeated. */
  CompletableFuture<FinalState> finish(Manifest capture, String run, String attempt);

  /**
   * @param foreignWrites counts the commits that were not the replay's
   * @param doubtful what may differ from production without a regression
   * @param note sentences on what was not compared, and on what else a verdict should be read with
   * @param doubts those that come from the restore or the run
   * @param untested what keeps a run that matched from being consistent, or empty
   * @param expected production's digests, if the test database knows more of them than the capture
   */
  record FinalState(
      TableDigests digests,
      long foreignWrites,
      List<String> doubtful,
      String note,
      List<Uncertainty> doubts,
      String untested,
      @Nullable TableDigests expected) {
    public FinalState(
        TableDigests digests,
        long foreignWrites,
        List<String> doubtful,
        String note,
        List<Uncertainty> doubts,
        String untested) {
      this(digests, foreignWrites, doubtful, note, doubts, untested, null);
    }

    public FinalState(TableDigests digests, long foreignWrites) {
      this(digests, foreignWrites, List.of(), "", List.of(), "");
    }

    public FinalState leavingUntested(String what) {
      return new FinalState(
          digests,
          foreignWrites,
          doubtful,
          note,
          doubts,
          untested.isEmpty() ? what : untested + "; " + what,
          expected);
    }

    public FinalState noting(String sentence) {
      return new FinalState(
          digests,
          foreignWrites,
          doubtful,
          (sentence + " " + note).strip(),
          doubts,
          untested,
          expected);
    }

    public FinalState doubting(List<String> tables, List<Uncertainty> more) {
      return new FinalState(
          digests,
          foreignWrites,
          Stream.concat(doubtful.stream(), tables.stream()).toList(),
          note,
          Stream.concat(doubts.stream(), more.stream()).toList(),
          untested,
          expected);
    }

    public FinalState expecting(TableDigests production) {
      return new FinalState(digests, foreignWrites, doubtful, note, doubts, untested, production);
    }
  }
}
