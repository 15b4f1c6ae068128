package reprise.postgres.replay.coordinate;

import java.util.List;
import java.util.Set;
import reprise.capture.CaptureSource;
import reprise.capture.Uncertainty;
import reprise.model.TableDigests;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.connection.Database;
import reprise.postgres.replay.database.Contents;
import reprise.postgres.replay.database.TableMapping;
import reprise.postgres.state.advance.BaseState;
import reprise.postgres.state.cut.Cuts;
import reprise.postgres.state.scan.ContentDigests;
import reprise.replay.TestDatabase;

/**
 * Whether the way through a capture's cuts leads to production's last rows. A slice that matches
 * needs no such proof, so it is only looked for once one differs.
 *
 * @param flaw why no cut can be trusted, or empty
 * @param unverified the tables that were written on the way, and whose last rows an obstacle has
 *     changed or nobody knows
 */
record CutProof(String flaw, List<String> unverified) {
  static final CutProof SOUND = new CutProof("", List.of());

  /** For a database that has been taken as far as cuts reach. */
  static CutProof of(Database database, Cuts cuts, BaseState base, AdvancingDatabase approach) {
    if (!cuts.placeEveryCommit()) {
      return new CutProof(
          "the capture's requests do not account for all of its row changes", List.of());
    }
    boolean obstructed = cuts.reach() < cuts.end;
    List<String> unknown =
        base.last().tables().keySet().stream()
            .filter(it -> ContentDigests.UNKNOWN.equals(base.last().tables().get(it)))
            .toList();
    List<String> written =
        obstructed || !unknown.isEmpty()
            ? base.first().differences(approach.digests(database))
            : List.of();
    if (obstructed) {
      approach.passObstacle(database);
    }
    var layout = new TableMapping(cuts.capture.end.moment().catalog(), Catalog.read(database));
    List<String> differing = new Contents(database, base.last(), layout, Set.of()).differingRows();
    var unflawed =
        new CutProof(
            "",
            written.stream()
                .filter(it -> unknown.contains(it) || (obstructed && differing.contains(it)))
                .toList());
    if (obstructed) {
      return unflawed;
    }
    // A schema change that is run again draws other random values.
    CaptureSource.Closing closing = cuts.capture.end.closing;
    List<String> wrong =
        differing.stream()
            .filter(
                it ->
                    cuts.index.redefinitions().isEmpty() || !closing.taints(it, 1, Uncertainty.END))
            .toList();
    return wrong.isEmpty()
        ? unflawed
        : new CutProof(
            "on this server the capture's row changes do not lead to production's last rows in "
                + TableDigests.some(wrong),
            List.of());
  }

  /**
   * Adds what it leaves in doubt to a slice's final state.
   *
   * @param confirmed whether the slice starts from the base, or another must come to its first rows
   * @param early whether it ends before the capture does
   */
  TestDatabase.FinalState weigh(TestDatabase.FinalState state, boolean confirmed, boolean early) {
    String why =
        !flaw.isEmpty() || confirmed || unverified.isEmpty()
            ? flaw
            : "nothing confirms the rows that the stretch began with in "
                + TableDigests.some(unverified);
    return state.doubting(
        early ? unverified : List.of(),
        why.isEmpty()
            ? List.of()
            : List.of(
                Uncertainty.whole(
                    Uncertainty.Cause.UNVERIFIED_CUT, why + ": replay the capture whole")));
  }
}
