package reprise.postgres.state.cut;

import java.util.List;
import reprise.capture.Uncertainty;
import reprise.postgres.changes.logical.EmptyPlaces;
import reprise.postgres.changes.logical.RowLog;

/**
 * What one segment adds to the index of cuts, for slices that run while the capture records.
 *
 * @param added its parts, pins and redefinitions, and the first obstacle so far
 * @param known the index has all transactions that begin before this place
 * @param held the pins of what sessions still have. They count only until the next segment.
 * @param empty the places that have stayed empty
 * @param rows the row changes so far
 * @param taints those so far
 */
record CutSegment(
    CutIndex.Head added,
    long known,
    List<CutIndex.Pin> held,
    EmptyPlaces.Piece empty,
    RowLog.Seal rows,
    List<Uncertainty> taints) {
  static final String KEYS = CutIndex.KEYS + "segments/";

  static String key(int number) {
    return KEYS + "%08d".formatted(number);
  }
}
