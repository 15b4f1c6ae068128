package reprise.replay.coordinator;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import reprise.run.Finding;
import reprise.run.Undecidable;
import reprise.run.Undecidable.Group;

/**
 * Counts any number of undecidable requests by statement, in bounded space. It keeps the results of
 * the first to arrive, and of each statement's earliest.
 */
final class UndecidableTally {
  static final int MAX_SHAPES = 1000;
  static final int KEPT_RESULTS = 10_000;

  private final Map<Long, Group> groups = new LinkedHashMap<>();
  private List<Finding> kept = new ArrayList<>();
  private long total;

  UndecidableTally(List<Group> earlier) {
    for (Group group : earlier) {
      groups.put(group.shape(), group);
      total += group.count();
    }
  }

  /**
   * Returns whether the result is kept. A lane's requests come in order, so a statement's earliest
   * changes at most once for each lane.
   */
  boolean add(long shape, Finding finding) {
    long key = groups.size() < MAX_SHAPES || groups.containsKey(shape) ? shape : Group.OTHER_SHAPES;
    long request = finding.request();
    Group group =
        groups.merge(
            key,
            new Group(key, 1, request),
            (old, _) -> new Group(key, old.count() + 1, Math.min(old.firstRequest(), request)));
    boolean keep = ++total <= KEPT_RESULTS || group.firstRequest() == request;
    if (keep) {
      kept.add(finding);
    }
    return keep;
  }

  /** For the next checkpoint. */
  Undecidable take() {
    var taken = new Undecidable(List.copyOf(groups.values()), kept);
    kept = new ArrayList<>();
    return taken;
  }
}
