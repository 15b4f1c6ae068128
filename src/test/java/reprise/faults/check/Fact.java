package reprise.faults.check;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Set;

/**
 * One thing that was seen from outside the product. Times are microseconds on a clock that all
 * observers share, to within the skew given to {@link Checker}.
 *
 * <p>Clients work on a table of lists. Every statement carries a unique tag such as {@code #3.17;},
 * and a write appends its tag to one row. A row is written as {@code KEY|TAGS}.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "fact")
public sealed interface Fact {
  /** The time of an answer that never came. */
  long NEVER = Long.MAX_VALUE / 2;

  /**
   * What a client sent and got back in one transaction.
   *
   * @param connection unique over all clients
   * @param endSent when its COMMIT, its ROLLBACK or its one autocommit statement was sent
   */
  record Transaction(
      String connection,
      boolean autocommit,
      List<Statement> statements,
      End end,
      long endSent,
      long endAnswered)
      implements Fact {}

  /**
   * A read of the keys from {@code low} to {@code high}, or an append to the key {@code low}, which
   * returns the row.
   *
   * @param sql with its arguments in place, and no quotes
   * @param sqlState the error's code, or empty. A lost conflict is the transaction's {@link End}.
   */
  record Statement(
      String tag,
      boolean append,
      long low,
      long high,
      String sql,
      long sent,
      long answered,
      String sqlState,
      List<String> rows) {}

  /** What a client knows of a transaction's fate. */
  enum End {
    COMMITTED,
    LOST_CONFLICT,
    ROLLED_BACK,
    /** It had no effect, because of a failure or a lost connection. */
    FAILED,
    UNKNOWN
  }

  /** Production's rows, read after every client has finished. */
  record ProductionRows(List<String> rows) implements Fact {}

  /** The start that succeeded, the first try at stopping, and the answer of the last. */
  record Window(
      String capture, long startCalled, long startReturned, long stopCalled, long stopReturned)
      implements Fact {}

  /**
   * A look at a stopped capture. There may be many, such as one after each disk was lost.
   *
   * @param gaps each gap's cause
   * @param contents a digest of its requests and base, or empty if they were not read
   */
  record CaptureSeen(
      String capture, boolean complete, long requests, List<String> gaps, String contents)
      implements Fact {}

  /** Whether a command, such as plan or replay, refused the capture. */
  record Tried(String capture, String command, boolean refused) implements Fact {}

  /**
   * A request of a complete capture.
   *
   * @param kind read, write, commit, rollback or auxiliary
   * @param sql as in {@link Statement}. For a commit that carries changed rows, their tags.
   * @param rows the first rows that it returned
   */
  record Captured(
      String capture,
      long id,
      long session,
      String kind,
      boolean opens,
      boolean closes,
      Set<Mark> marks,
      String sql,
      Answer answer,
      List<String> rows)
      implements Fact {
    public boolean is(Mark mark) {
      return marks.contains(mark);
    }
  }

  /** What a capture says of a request. */
  enum Mark {
    /** Its snapshot is a node of its own in the plan. */
    SNAPSHOT_NODE,
    /** It failed for a cause outside the data, so another answer in a replay is no mismatch. */
    INTERRUPTED,
    /** Nor is it for one that cannot be repeated exactly. */
    UNDECIDABLE,
    /** On PostgreSQL, it takes its transaction's snapshot before anything else that it does. */
    TAKES_SNAPSHOT,
    /** On PostgreSQL, an early try of a statement that raced. Any of its tries may match. */
    EARLY_TRY,
    /** Such a try of a read. One of that read's tries must be in its true place. */
    READS,
    /** Unless no probe ordered the commits around this try, so that no place need be true. */
    AMID_UNORDERED
  }

  /** What a request returned. */
  record Answer(String sqlState, long rowCount, long digest) {}

  /** One build of a capture's plan, with rows as objects. {@code edges} is a digest of them. */
  record Planned(String capture, int chunks, int workers, String digest, String edges)
      implements Fact {}

  /**
   * An edge of the plan that was replayed. Join and snapshot nodes have IDs above the last
   * request's.
   */
  record Edge(String capture, long from, long to) implements Fact {}

  /** A test gateway gave a request to the test database. Attempts' numbers grow over all runs. */
  record Started(long attempt, long request, long at) implements Fact {}

  /** The test database took the snapshot of a request that has a snapshot node. */
  record SnapshotTaken(long attempt, long request, long at) implements Fact {}

  /** The test database answered, and the gateway has not yet told anyone. */
  record Finished(long attempt, long request, long at, Answer answer) implements Fact {}

  /**
   * A run that reached its end, from its first command to the answer of its last.
   *
   * @param bug what was planted, or empty
   * @param stretch what it was to replay
   * @param rows the test database's rows after it
   */
  record Ran(
      String run,
      String capture,
      String bug,
      Stretch stretch,
      long began,
      long ended,
      String verdict,
      long requests,
      long mismatches,
      boolean finalStateEqual,
      List<String> rows)
      implements Fact {}

  /** The transactions that begin at these requests, both included. */
  record Stretch(long from, long until) {
    public static final Stretch ALL = new Stretch(1, NEVER);
  }

  /** A mismatch as it was reported. It is a first cause if {@code cause} is {@code request}. */
  record Reported(String run, long request, List<Long> path, boolean fromBase, long cause)
      implements Fact {}
}
