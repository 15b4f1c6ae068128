package reprise.postgres.replay.verdict;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reprise.capture.Manifest;
import reprise.capture.Uncertainty;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.model.Touch;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.directions.Directions;
import reprise.postgres.result.SteadyColumns;
import reprise.postgres.state.describe.Needs;
import reprise.replay.Repeatability;

/**
 * Reads what the stop has noted of nondeterminism, in a capture's needs and its steps' directions.
 */
public record CapturedRepeatability(Needs needs, List<String> tablesInDoubt)
    implements Repeatability {
  /** The errors of a replay's own timeouts, and the one that stands for a step it left untested. */
  private static final Set<String> NOT_THE_STATEMENTS = Set.of("55P03", "57014", "0A000");

  public static Repeatability of(Manifest capture, Needs needs) {
    return new CapturedRepeatability(
        needs,
        requireNonNull(capture.closing()).with(Uncertainty.Effect.TAINT).stream()
            .flatMap(taint -> taint.tables().stream())
            .toList());
  }

  @Override
  public boolean sparesRequests() {
    return needs.chance().sparesRequests();
  }

  /** A restore fills a materialized view afresh. */
  @Override
  public boolean spares(String table) {
    return !table.startsWith(Table.MATERIALIZED)
        && (covers(tablesInDoubt, table) || covers(needs.racedTables(), table))
        && !covers(needs.chance().tables(), table)
        && !needs.racesFollowPlans();
  }

  @Override
  public boolean differ(Request request, Outcome one, Outcome other) {
    Directions directions = Directions.decode(request.call().context());
    if (directions.nondeterminism == Directions.NondeterminismReach.ANYWHERE
        || directions.edits.length > 0) {
      return false;
    }
    if (one.failed() || other.failed()) {
      return !one.sqlState().equals(other.sqlState())
          && directions.nondeterministicColumns.isEmpty()
          && !directions.is(Directions.Flag.MAY_MEET_BAD_ROW)
          && Stream.of(one, other)
              .noneMatch(it -> it.isMended() || NOT_THE_STATEMENTS.contains(it.sqlState()));
    }
    if (directions.nondeterministicColumns.isEmpty() || one.rowCount() != other.rowCount()) {
      return !one.sameResultAs(other);
    }
    int[] ours = rows(directions.nondeterministicColumns, one);
    int[] theirs = rows(directions.nondeterministicColumns, other);
    return ours.length == one.rowCount()
        && theirs.length == other.rowCount()
        && !Arrays.equals(ours, theirs);
  }

  @Override
  public boolean mayHideIn(Request request) {
    return Directions.decode(request.call().context()).nondeterminism
        != Directions.NondeterminismReach.IN_ITS_COLUMNS;
  }

  /** Digests do not tell one error's message, notice or wrong order of rows from another. */
  @Override
  public boolean agree(Request request, Outcome one, Outcome other) {
    if (one.sameResultAs(other) && Arrays.equals(one.sample(), other.sample())) {
      return true;
    }
    Directions directions = Directions.decode(request.call().context());
    List<Integer> columns = directions.confined.doubtedColumns;
    if (columns.isEmpty()
        || columns.equals(SteadyColumns.ALL_STEADY)
        || one.failed()
        || other.failed()
        || one.rowCount() != other.rowCount()) {
      return false;
    }
    byte[] ours = SteadyColumns.hashes(columns, one.sample());
    return ours.length == Integer.BYTES * one.rowCount()
        && Arrays.equals(ours, SteadyColumns.hashes(columns, other.sample()));
  }

  /** Sorted hashes of the rows in a result's sample, without some columns. */
  private static int[] rows(List<Integer> leftOut, Outcome result) {
    var hashes = ByteBuffer.wrap(SteadyColumns.hashes(leftOut, result.sample())).asIntBuffer();
    return IntStream.range(0, hashes.limit()).map(hashes::get).sorted().toArray();
  }

  private static boolean covers(List<String> tables, String table) {
    return tables.contains(table) || tables.contains(Touch.EVERY_TABLE);
  }
}
