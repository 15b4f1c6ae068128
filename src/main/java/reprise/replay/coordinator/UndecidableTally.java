package reprise.replay.coordinator;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import reprise.run.Finding;
import reprise.run.StatementName;
import reprise.run.Undecidable;
import reprise.run.Undecidable.Group;

/**
 * Counts any number of undecidable requests by statement, in bounded space. It keeps the results of
 * the first to arrive, and of each group's earliest.
 */
final class UndecidableTally {
  static final int MAX_GROUPS = 1000;
  static final int KEPT_RESULTS = 10_000;

  private final Map<Long, Group> groups = new LinkedHashMap<>();
  private final Set<StatementName> accepted;
  private int notAccepted;
  private List<Finding> kept = new ArrayList<>();
  private long total;

  UndecidableTally(List<Group> earlier, Set<StatementName> accepted) {
    this.accepted = accepted;
    for (Group group : earlier) {
      groups.put(group.key(), group);
      total += group.count();
      notAccepted += isAccepted(group.key()) ? 0 : 1;
    }
  }

  /**
   * Returns whether the result is kept. A lane's requests come in order, so a group's earliest
   * changes at most once for each lane.
   */
  boolean add(long wanted, Finding finding) {
    long key = hasRoomFor(wanted) ? wanted : Group.OTHERS;
    long request = finding.request();
    Group group = groups.merge(key, new Group(key, 1, request), Group::plus);
    boolean keep = ++total <= KEPT_RESULTS || group.firstRequest() == request;
    if (keep) {
      kept.add(finding);
    }
    return keep;
  }

  /** Takes back one request that was added with this key. */
  void remove(long wanted) {
    groups.computeIfPresent(
        groups.containsKey(wanted) ? wanted : Group.OTHERS,
        (key, group) ->
            group.count() == 1 ? null : new Group(key, group.count() - 1, group.firstRequest()));
  }

  /** Accepted statements take no room, so that each run can name more of the rest. */
  private boolean hasRoomFor(long key) {
    if (groups.containsKey(key) || isAccepted(key)) {
      return true;
    }
    notAccepted = Math.min(notAccepted, MAX_GROUPS) + 1;
    return notAccepted <= MAX_GROUPS;
  }

  private boolean isAccepted(long key) {
    return accepted.contains(Group.nameIn(key));
  }

  /** For the next checkpoint. */
  Undecidable take() {
    var taken = new Undecidable(List.copyOf(groups.values()), kept);
    kept = new ArrayList<>();
    return taken;
  }
}
