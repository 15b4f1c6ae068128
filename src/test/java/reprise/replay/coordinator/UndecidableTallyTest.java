package reprise.replay.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static reprise.replay.coordinator.UndecidableTally.KEPT_RESULTS;
import static reprise.replay.coordinator.UndecidableTally.MAX_GROUPS;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import reprise.model.Outcome;
import reprise.run.Finding;
import reprise.run.StatementName;
import reprise.run.Undecidable;
import reprise.run.Undecidable.Group;

class UndecidableTallyTest {
  private static final Outcome RESULT = new Outcome("", 1, 7, new byte[0], 0);

  @Test
  void millionsAreCountedExactlyInBoundedSpaceAcrossResumes() {
    int requests = 3_000_000;
    var kept = new ArrayList<Finding>();
    Undecidable saved = Undecidable.NONE;
    for (long id = 1; id <= requests; ) {
      var tally = new UndecidableTally(saved.groups(), Set.of());
      for (long end = id + 100_000; id < end; id++) {
        tally.add(1 + id / 500, finding(id));
      }
      saved = tally.take();
      kept.addAll(saved.kept());
    }
    assertThat(saved.groups()).hasSize(MAX_GROUPS + 1).contains(new Group(900, 500, 449_500));
    assertThat(saved.groups().getLast()).isEqualTo(new Group(Group.OTHERS, 2_500_001, 500_000));
    assertThat(saved.groups().stream().mapToLong(Group::count).sum()).isEqualTo(requests);
    assertThat(kept).hasSizeBetween(KEPT_RESULTS, KEPT_RESULTS + MAX_GROUPS + 1);
    assertThat(kept.stream().map(Finding::request).toList())
        .containsAll(saved.groups().stream().map(Group::firstRequest).toList());
  }

  @Test
  void theEarliestIsKeptThoughItsLaneReportsLast() {
    var tally = new UndecidableTally(List.of(new Group(5, KEPT_RESULTS, 100)), Set.of());
    assertThat(tally.add(5, finding(101))).isFalse();
    assertThat(tally.add(5, finding(3))).isTrue();
    Undecidable saved = tally.take();
    assertThat(saved.groups()).containsExactly(new Group(5, KEPT_RESULTS + 2, 3));
    assertThat(saved.kept()).extracting(Finding::request).containsExactly(3L);
    assertThat(tally.take().kept()).isEmpty();
  }

  @Test
  void anAcceptedStatementIsCountedApartHoweverManyCameBefore() {
    Set<StatementName> accepted = Set.of(StatementName.of("SELECT late"));
    var tally = new UndecidableTally(List.of(), accepted);
    for (int id = 1; id <= 2 * MAX_GROUPS; id++) {
      tally.add(Group.keyOf(StatementName.of("SELECT c" + id), RESULT, RESULT), finding(id));
    }
    tally.add(Group.keyOf(StatementName.of("SELECT late"), RESULT, RESULT), finding(5000));
    assertThat(tally.take().countOf(accepted)).isOne();
  }

  private static Finding finding(long request) {
    return new Finding(request, 1, RESULT);
  }
}
