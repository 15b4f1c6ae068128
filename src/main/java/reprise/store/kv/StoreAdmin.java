package reprise.store.kv;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import reprise.model.Done;
import reprise.model.TableDigests;
import reprise.runtime.Lineage;

/**
 * What capture and replay ask of the store beyond transactions. Every call may be repeated. A
 * window's snapshots are unpinned, never released.
 */
public interface StoreAdmin {
  /** Tells this store from every other, for its whole life. */
  CompletableFuture<String> identity();

  /**
   * Its present era and the earlier ones. A store that is put back from a backup begins another.
   */
  CompletableFuture<Lineage> lineage();

  /** Each table that has rows at the snapshot, the catalog included. */
  CompletableFuture<TableDigests> digests(StoreSnapshot snapshot);

  /**
   * Opens a window, or is refused while another is open. The base is pinned: it stays readable
   * until unpinned, or until it is {@link SnapshotTooOld}.
   */
  CompletableFuture<StoreSnapshot> openWindow(String folder);

  /** The folder of the window that is open, or nothing. */
  CompletableFuture<String> openFolder();

  /** Closes the window. Its end is pinned too. */
  CompletableFuture<ClosedWindow> closeWindow(String folder);

  /** Lets go of the window's base, and of its end if it is closed. */
  CompletableFuture<Done> unpin(String folder);

  /**
   * Removes every table, and ends any replay. The log before it is dropped. It fails if a run has
   * begun since the try's restore did, or a later try has reset the store.
   */
  CompletableFuture<Done> reset(RestoreTry by);

  /**
   * Writes rows in bulk, with no conflict check, and ends any replay and every snapshot. It fails
   * as {@link #reset} does.
   */
  CompletableFuture<Done> load(RowPack rows, RestoreTry by);

  /** The last value that each sequence has handed out. */
  CompletableFuture<Map<String, Long>> sequences();

  /** Moves sequences on to these last values, and none back. */
  CompletableFuture<Done> advanceSequences(Map<String, Long> last);

  /**
   * Begins an attempt and ends the one before. The first attempt of a run starts it afresh. Later
   * ones keep its tickets' answers, and are refused if the store has since left that run.
   *
   * @param fault a fault to plant for this run, as {@code --inject} names it, or empty
   * @param reached a timestamp that the store has confirmed, or 0. One from a backup may lack it.
   */
  CompletableFuture<Long> beginAttempt(String run, boolean first, String fault, long reached);

  default CompletableFuture<Long> beginAttempt(String run, boolean first, String fault) {
    return beginAttempt(run, first, fault, 0);
  }

  /**
   * Promises that no ticket below this position will be repeated, so its versions can go. Answers
   * with the latest timestamp, once that is durable.
   */
  CompletableFuture<Long> forgetBelow(long attempt, long position);

  /** Tells up to which positions results are saved and judged, which moves the allowance on. */
  CompletableFuture<Done> reportProgress(long attempt, long saved, long judged);

  /** How many bytes a replay may write ahead. */
  default CompletableFuture<Long> writeAhead() {
    return CompletableFuture.completedFuture(Long.MAX_VALUE);
  }

  /** Stops the run's planted fault, and counts the commits since it began that had no ticket. */
  CompletableFuture<Long> endRun(String run, long attempt);

  /** Sentences on the voters whose machines were slow during a run, or empty. */
  default CompletableFuture<String> crowdedDuring(String run) {
    return CompletableFuture.completedFuture("");
  }

  /**
   * @param roster names each gateway incarnation that was told of the window
   * @param commits how many took effect in it
   */
  record ClosedWindow(StoreSnapshot end, List<String> roster, long commits) {}
}
