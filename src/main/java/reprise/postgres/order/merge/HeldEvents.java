package reprise.postgres.order.merge;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.model.Touch;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.model.TouchSet;
import reprise.postgres.order.stamp.Event;

/**
 * The events that wait for replicas' statements to be put between them. A primary may show two
 * commits in another order than its log has. Here a commit can be moved ahead of those that were
 * logged later, wherever no statement on the primary could tell.
 */
final class HeldEvents {
  private static final List<Touch> EVERYTHING =
      List.of(Touch.wholeTable(Touch.Mode.WRITE, Touch.EVERY_TABLE));

  /** An event in the list. It has no links of its own, so that a checkpoint need not recurse. */
  static final class Node {
    final Event event;

    /** It had happened by then, on the primary's clock. */
    final long clock;

    /** Set for a commit that the log has. */
    CommitLog.@Nullable Entry commit;

    boolean isHeld = true;

    Node(Event event, long clock) {
      this.event = event;
      this.clock = clock;
    }
  }

  /** The last is the first to go, so that work at the head moves few others. */
  private final List<Node> near = new ArrayList<>();

  /** Those behind them, in their order. */
  private final List<Node> far = new ArrayList<>();

  /** The statements that have begun and may see any commit until they end. */
  private final Set<Action> floating = new LinkedHashSet<>();

  int size() {
    return near.size() + far.size();
  }

  /** Counts from the head. */
  Node get(int index) {
    return index < near.size() ? near.get(near.size() - 1 - index) : far.get(index - near.size());
  }

  @Nullable Node head() {
    return size() == 0 ? null : get(0);
  }

  void addLast(Node node) {
    far.add(node);
  }

  void insert(int index, Node node) {
    reach(index);
    near.add(near.size() - index, node);
  }

  Node removeHead() {
    reach(1);
    Node head = near.removeLast();
    head.isHeld = false;
    switch (head.event) {
      case Event.Begin(Action action, _) when floats(action) -> floating.add(action);
      case Event.End(Action action, _) -> floating.remove(action);
      case Event.Fail(Action action) -> floating.remove(action);
      default -> {}
    }
    return head;
  }

  int indexOf(Node node) {
    int index = 0;
    while (get(index) != node) {
      index++;
    }
    return index;
  }

  /** What a commit changes, in the terms of statements' reads. */
  static List<Touch> changedBy(Node commit) {
    CapturedTransaction transaction = Objects.requireNonNull(transactionOf(commit.event));
    return transaction.resolves == null ? transaction.heldAtEnd : EVERYTHING;
  }

  /** Moves a commit, and its transaction's last events, ahead of as many later ones as it can. */
  void hoist(Node commit) {
    long position = Objects.requireNonNull(commit.commit).position;
    CapturedTransaction own = Objects.requireNonNull(transactionOf(commit.event));
    int from = 0;
    while (get(from) != commit && !isLoggedAfter(get(from), position)) {
      from++;
    }
    if (get(from) == commit || !mayMove(own)) {
      return;
    }
    int last = indexOf(commit);
    var moved = new ArrayList<>(List.of(commit));
    var uses = new ArrayList<>(usedBy(commit.event));
    List<Action> beside = readersBeside(own, last);
    int to = last;
    int moves = 0;
    for (int i = last - 1; i >= from; i--) {
      Event other = get(i).event;
      if (transactionOf(other) == own && !hasSnapshot(other)) {
        moved.add(get(i));
        uses.addAll(usedBy(other));
      } else if (!mayCross(own, uses, other, beside)) {
        break;
      } else if (isLoggedAfter(get(i), position)) {
        to = i;
        moves = moved.size();
      }
    }
    reach(last + 1);
    List<Node> going = moved.subList(0, moves);
    near.subList(near.size() - 1 - last, near.size() - to).removeIf(going::contains);
    near.addAll(near.size() - to, going);
  }

  /** Has {@link #near} hold that many. */
  private void reach(int count) {
    if (near.size() < count) {
      near.addAll(0, far.reversed());
      far.clear();
    }
  }

  private static boolean isLoggedAfter(Node node, long position) {
    return node.commit != null && node.commit.position > position;
  }

  private static boolean mayMove(CapturedTransaction commit) {
    return commit.resolves == null
        && !(commit.mayDrop || commit.redefines || commit.mayHoldAdvisoryLocks)
        && commit.actions.stream().allMatch(it -> it.claims.isEmpty());
  }

  /** Those that begin ahead of a held commit, and read what it changes. */
  private List<Action> readersBeside(CapturedTransaction commit, int index) {
    var begun = new LinkedHashSet<>(floating);
    for (int i = 0; i < index; i++) {
      switch (get(i).event) {
        case Event.Begin(Action action, _) when floats(action) -> begun.add(action);
        case Event.End(Action action, _) -> begun.remove(action);
        default -> {}
      }
    }
    return begun.stream()
        .filter(it -> it.transaction != commit)
        .filter(it -> TouchSet.conflict(it.footprint.actual.reads, commit.heldAtEnd))
        .toList();
  }

  /** {@code uses} is what the commit's own events behind the other one read and lock. */
  private static boolean mayCross(
      CapturedTransaction commit, List<Touch> uses, Event other, List<Action> beside) {
    CapturedTransaction theirs = transactionOf(other);
    if (theirs == null) {
      return !(other instanceof Event.Connect(var client, _) && client == commit.client)
          && !(other instanceof Event.Prepare(var session, _) && session == commit.client)
          && !(other instanceof Event.MaySee(var reads)
              && TouchSet.conflict(reads, commit.heldAtEnd));
    }
    if ((theirs.client == commit.client && !commit.bypassed) || theirs.resolves != null) {
      return false;
    }
    Action statement = statementOf(other);
    boolean ends = statement == null || other instanceof Event.RunAndCommit;
    List<Touch> locks =
        statement == null || statement.failed() ? theirs.heldAtEnd : statement.locks();
    if (!onlyBeginsToWait(other)
        && (TouchSet.conflict(uses, locks) || TouchSet.conflict(usedBy(other), commit.heldAtEnd))) {
      return false;
    }
    // One that reads both may have seen only the other.
    return !ends
        || beside.stream()
            .noneMatch(
                it -> !it.claims.isEmpty() || TouchSet.conflict(it.footprint.actual.reads, locks));
  }

  /** Whether it begins a write that does the same however late it begins. */
  private static boolean onlyBeginsToWait(Event event) {
    return event instanceof Event.Postpone
        || (event instanceof Event.Begin(Action write, _)
            && write.locksAllItReads()
            && !(write.hadNoEffect || write.failed() || write.transaction.oneSnapshot));
  }

  private static boolean floats(Action action) {
    return action.floats() && !action.isInstant() && !action.footprint.exposed.isEmpty();
  }

  private static boolean hasSnapshot(Event event) {
    return event instanceof Event.Postpone
        || (event instanceof Event.Begin(Action action, _) && action.call.before != null);
  }

  private static List<Touch> usedBy(Event event) {
    Action action =
        event instanceof Event.Apply(var bypass, _)
            ? bypass.actions.getFirst()
            : statementOf(event);
    if (action == null) {
      return Objects.requireNonNull(transactionOf(event)).deferred;
    }
    return TouchSet.union(
        List.of(
            action.footprint.actual.reads,
            action.needs,
            action.takesSnapshot() ? action.transaction.footprint : List.of()));
  }

  private static @Nullable Action statementOf(Event event) {
    return switch (event) {
      case Event.Begin(Action action, _) -> action;
      case Event.End(Action action, _) -> action;
      case Event.Fail(Action action) -> action;
      case Event.Expire(Action action) -> action;
      case Event.Postpone(Action action) -> action;
      case Event.MayOpen(Action action) -> action;
      case Event.RunAndCommit(Action action) -> action;
      default -> null;
    };
  }

  static @Nullable CapturedTransaction transactionOf(Event event) {
    return switch (event) {
      case Event.Close(var transaction, _) -> transaction;
      case Event.Apply(var transaction, _) -> transaction;
      default -> {
        Action action = statementOf(event);
        yield action == null ? null : action.transaction;
      }
    };
  }

  /** No statement among its events began earlier. */
  long oldest() {
    long oldest = Long.MAX_VALUE;
    for (int i = 0; i < size(); i++) {
      Action action = statementOf(get(i).event);
      CapturedTransaction transaction = transactionOf(get(i).event);
      long time =
          action != null ? action.call.start : transaction != null ? transaction.closing : 0;
      oldest = time > 0 ? Math.min(oldest, time) : oldest;
    }
    return oldest;
  }
}
