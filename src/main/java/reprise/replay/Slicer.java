package reprise.replay;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import reprise.capture.Manifest;
import reprise.capture.Uncertainty;
import reprise.model.Done;
import reprise.model.TableDigests;
import reprise.run.Slice;
import reprise.runtime.Futures;
import reprise.runtime.Progress;

/** What a test database does for slices. */
public interface Slicer {
  /** For each position, the nearest at or before it at which a slice can begin. */
  CompletableFuture<List<Long>> allowedCuts(Manifest capture, List<Long> positions);

  /**
   * Production's state before each of these requests, in the same order, and then at any other
   * {@link Cut#comparedAt}.
   *
   * <p>It is refused if the capture has no row changes. They must lead to production's final
   * digests: that is checked here, or else before a difference counts.
   */
  CompletableFuture<List<Cut>> cuts(Manifest capture, List<Long> positions, Progress progress);

  /**
   * The first request that can be replayed on the database's base.
   *
   * @param restoring false for the test database as it is now
   */
  default CompletableFuture<Long> firstCut(Manifest capture, boolean restoring) {
    return CompletableFuture.completedFuture(1L);
  }

  /** How many slices the database's server has room for at once, each on a seat of its own. */
  default CompletableFuture<Integer> mostAtOnce(Manifest capture) {
    return CompletableFuture.completedFuture(1);
  }

  /**
   * Whether a database goes on from a finished slice to any that begins at or after its {@link
   * Cut#comparedAt}, by row changes alone. It cannot go back.
   */
  default CompletableFuture<Boolean> goesOnForward(Manifest capture) {
    return CompletableFuture.completedFuture(false);
  }

  /** After a slice has failed: what speaks against the run, however the next try ends. */
  default CompletableFuture<Optional<String>> remarkOnFailure() {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /**
   * Has the work of slices done beside the database, and not in this process, until {@link #close}.
   */
  default void shareOut() {}

  default void close() {}

  /** Drops what has been restored on this seat. */
  default CompletableFuture<Done> vacate() {
    return Futures.done();
  }

  /**
   * The database with a cut in the place of the base, for restores, {@link TestDatabase#checkReady}
   * and the first attempt. Another state than the cut's then fails, and is not refused.
   *
   * @param known cuts that the database may hold. From an earlier one it may move on by net
   *     changes.
   */
  TestDatabase startingAt(Cut cut, List<Cut> known);

  /** As {@link TestDatabase#finish}, with the digests to compare with {@code end}'s. */
  CompletableFuture<TestDatabase.FinalState> finishSlice(
      Manifest capture, String run, String attempt, Cut end);

  /**
   * One that cuts a capture while it records. A slice then takes {@link Published#capture} for the
   * whole, and its differences count only after the stop.
   */
  interface Following extends Slicer {
    /**
     * @param lastCut no slice may end later
     * @param held what keeps it from being later, in words, or empty
     */
    record Published(Manifest capture, long lastCut, String held) {}

    /** Refused if no restore can begin before the stop. */
    CompletableFuture<Published> soFar(Manifest recording, long lastPlanned);

    /** As {@link #allowedCuts}, with no warning. */
    CompletableFuture<Long> cutNear(Manifest capture, long position);

    /** As {@link #cuts}, with no check of the database. */
    CompletableFuture<List<Cut>> cutsOf(Manifest capture, Slice slice);

    /** Those of some earlier cuts that nothing has forbidden since. */
    CompletableFuture<List<Long>> stillAllowed(Manifest capture, List<Long> positions);

    /** Whether the last slice may only begin once all others have ended. */
    CompletableFuture<Boolean> comparesInLastSlice(Manifest stopped);

    /** Gives what a difference at a cut may be due to. It may take a load of all row changes. */
    CompletableFuture<TestDatabase.FinalState> doubtCuts(Manifest stopped, String run);
  }

  /** That of a database which {@linkplain TestDatabase#resumesAtCuts resumes at cuts}. */
  interface Resuming extends Slicer {
    /** The last cut in the stretch whose earlier transactions have all ended by this request. */
    CompletableFuture<Cut> cutBelow(Manifest capture, Slice stretch, long judged);

    /**
     * @param differing the tables in which a lost attempt left other rows than production's
     * @param uncompared the first request whose rows may hide a difference, and which must run
     *     again
     */
    record Comparison(List<String> differing, long uncompared) {}

    /**
     * Compares a lost attempt's rows with those that the next one begins with.
     *
     * @param furthest the lost one ran no later request
     */
    CompletableFuture<Comparison> compareLost(
        Manifest capture, String lost, String next, long furthest);

    /**
     * Saves as remarks what only a lost attempt's database shows. It gives what may explain that
     * attempt's mismatches, apart from the loss itself.
     */
    CompletableFuture<List<Uncertainty>> keepFindingsOfLost(Manifest capture, String attempt);
  }

  /**
   * One whose slices stop at their cuts to have their rows compared, and then run a tail that they
   * take back. It gives no digests at the finish.
   */
  interface Rewinding extends Slicer {
    /** What the database holds now, in the form of {@link Cut#digests}. */
    CompletableFuture<TableDigests> digests();

    /**
     * After a slice has finished, tries to put the rows that these commits wrote back as they were
     * at the last {@link #digests}. It may miss some, so the next restore must check. It is refused
     * if those rows take over {@code mostBytes}.
     */
    CompletableFuture<Done> rewind(String run, Collection<byte[]> commits, long mostBytes);
  }
}
