package reprise.runtime;

import java.util.EnumSet;
import java.util.Set;

/**
 * The memory budget of the store's nodes and gateways: each thing that can grow has a share of the
 * heap. What a node's shares leave over is for messages in passing, and for the collector.
 */
public enum HeapShare {
  /** The latest version of each row, in both of a node's partitions. */
  ROWS(64),
  /** Old versions, half for each partition. */
  VERSIONS(16),
  /** Written keys, for conflict checks. */
  KEYS(4),
  /** The end of the log, synced or not. */
  LOG(4),
  CACHE(8),

  /** What a replay may write past its saved marks. It is no memory of its own. */
  RUN_AHEAD(2),
  /**
   * A replayed snapshot can be taken a run-ahead early and be saved one late, and one more is
   * written until the store has let go of it. All of that may fall in either partition.
   */
  REPLAY_VERSIONS(2 * 3 * RUN_AHEAD.parts),
  REPLAY_KEYS(3 * RUN_AHEAD.parts),
  /** A replay may insert rows before it deletes those that production deleted first. */
  REPLAY_ROWS(RUN_AHEAD.parts),
  REPLAY_TRANSACTIONS(2),
  REPLAY_READS(2),
  /** The plan's pages in a gate, and the steps that were read from them. */
  REPLAY_PAGES(3),
  /** The rows of mismatches that are not saved yet, and the statements that pages share. */
  REPLAY_RESULTS(1),

  /** The keys of a pass that finds the state at a cut. */
  CUT_KEYS(20),
  CUT_ROUND(2),
  CUT_LOAD(4),

  /** Parsed statements and their plans. */
  PLANS(3),

  /** The changes and sorts of a gateway's transactions, and what their sessions keep. */
  TRANSACTIONS(64),
  /** Small prepared statements that found that share full. */
  STATEMENTS(4),
  /** Rows that are on their way from the shards. */
  READS(8),
  /** Rows that clients have yet to read. */
  UNSENT(16),
  CAPTURED_REQUESTS(16),
  CAPTURED_CHANGES(8),

  /** Blobs that a recorder or a planner is reading, or that its callers have yet to read. */
  ANSWERS(16),

  /** The most that one answer from a recorder brings. */
  BLOB_PIECE(4),

  /** The plan's pages in an agent. */
  AGENT_PAGES(48);

  private static final int WHOLE = 128;

  static {
    requireFit("a production store node", EnumSet.of(ROWS, VERSIONS, KEYS, LOG));
    requireFit(
        "a test store node in a replay",
        EnumSet.of(
            ROWS,
            VERSIONS,
            KEYS,
            LOG,
            CACHE,
            REPLAY_VERSIONS,
            REPLAY_KEYS,
            REPLAY_ROWS,
            REPLAY_TRANSACTIONS,
            REPLAY_READS,
            REPLAY_PAGES,
            REPLAY_RESULTS,
            PLANS));
    requireFit(
        "a test store node in a restore",
        EnumSet.of(ROWS, REPLAY_ROWS, VERSIONS, KEYS, LOG, CACHE, CUT_KEYS, CUT_ROUND, CUT_LOAD));
    requireFit(
        "a gateway",
        EnumSet.of(
            TRANSACTIONS,
            STATEMENTS,
            READS,
            UNSENT,
            CACHE,
            CAPTURED_REQUESTS,
            CAPTURED_CHANGES,
            PLANS));
  }

  private final int parts;

  HeapShare(int parts) {
    this.parts = parts;
  }

  public long of(long heapBytes) {
    return heapBytes / WHOLE * parts;
  }

  public long of(Env env) {
    return of(env.heapBytes());
  }

  /** Its size where the other share has that many bytes. */
  public long beside(HeapShare other, long bytes) {
    return bytes / other.parts * parts;
  }

  private static void requireFit(String node, Set<HeapShare> shares) {
    int sum = shares.stream().mapToInt(share -> share.parts).sum();
    if (sum >= WHOLE) {
      throw new AssertionError(node + " has shares of " + sum + "/" + WHOLE + " of its heap");
    }
  }
}
