package reprise.faults.check;

import static reprise.faults.check.Promise.CONFIRMED_COMMITS_SURVIVE;
import static reprise.faults.check.Promise.SNAPSHOT_ISOLATION;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import reprise.faults.check.Fact.End;
import reprise.faults.check.Fact.Statement;
import reprise.faults.check.Fact.Transaction;

/**
 * Checks what production's clients saw. A row's final list is the order of its writes, so each read
 * shows which commits came before its snapshot and which after. Snapshot isolation holds if every
 * snapshot and commit can be given a moment, within its call, that keeps all those orders.
 */
final class Isolation {
  final List<Work> transactions;
  final Map<String, Work> byTag = new HashMap<>();
  final SortedMap<Long, List<String>> finalLists;
  private final Violations found;
  private final long skew;

  /** A snapshot or a commit. */
  private static final class Moment {
    final String name;
    final long latest;
    final List<Moment> next = new ArrayList<>();
    long earliest;
    int waitingFor;

    Moment(String name, long earliest, long latest) {
      this.name = name;
      this.earliest = earliest;
      this.latest = latest;
    }

    void precedes(Moment later) {
      next.add(later);
      later.waitingFor++;
    }
  }

  Isolation(List<Transaction> sent, List<String> finalRows, long skew, Violations found) {
    this.found = found;
    this.skew = skew;
    finalLists = Lists.byKey(finalRows);
    transactions =
        sent.stream()
            .map(Work::new)
            .sorted(Comparator.comparingLong(it -> it.first().sent()))
            .toList();
    transactions.forEach(work -> work.sent.statements().forEach(it -> byTag.put(it.tag(), work)));
  }

  void check() {
    checkEffects();
    transactions.forEach(this::checkReads);
    checkMoments();
  }

  private void checkEffects() {
    Set<String> kept = new HashSet<>();
    finalLists.forEach(
        (key, tags) -> {
          for (String tag : tags) {
            boolean sent = byTag.containsKey(tag) && byTag.get(tag).appended.contains(tag);
            found.require(sent, SNAPSHOT_ISOLATION, "nobody appended %s to row %s", tag, key);
            found.require(kept.add(tag), SNAPSHOT_ISOLATION, "%s was applied twice", tag);
          }
        });
    for (Work work : transactions) {
      End end = work.sent.end();
      work.tookEffect = work.appended.stream().anyMatch(kept::contains);
      boolean whole = kept.containsAll(work.appended);
      found.require(
          end != End.COMMITTED || whole, CONFIRMED_COMMITS_SURVIVE, "%s has been lost", work);
      found.require(
          !work.tookEffect || (whole && (end == End.COMMITTED || end == End.UNKNOWN)),
          SNAPSHOT_ISOLATION,
          "%s ended as %s, and some or all of it took effect",
          work,
          end);
    }
  }

  private void checkReads(Work work) {
    var snapshot = new TreeMap<Long, List<String>>();
    var firstLook = new HashMap<Long, Integer>();
    var own = new HashMap<Long, List<String>>();
    for (Statement statement : work.sent.statements()) {
      if (statement.append()) {
        own.computeIfAbsent(statement.low(), _ -> new ArrayList<>()).add(statement.tag());
      }
      if (!Work.succeeded(statement)) {
        break;
      }
      SortedMap<Long, List<String>> rows = Lists.byKey(statement.rows());
      var keys = new TreeSet<>(finalLists.subMap(statement.low(), statement.high() + 1).keySet());
      keys.addAll(rows.keySet());
      for (long key : keys) {
        firstLook.putIfAbsent(key, work.sent.statements().indexOf(statement));
        List<String> seen = rows.getOrDefault(key, List.of());
        List<String> mine = own.getOrDefault(key, List.of());
        List<String> others = seen.subList(0, Math.max(0, seen.size() - mine.size()));
        found.require(
            Lists.startsWith(seen.reversed(), mine.reversed())
                && others.equals(snapshot.computeIfAbsent(key, _ -> others)),
            SNAPSHOT_ISOLATION,
            "%s saw %s in row %s, which is not its snapshot and its own writes",
            statement.tag(),
            seen,
            key);
      }
    }
    snapshot.forEach(
        (key, seen) ->
            place(work, firstLook.get(key), key, seen, own.getOrDefault(key, List.of())));
  }

  private void place(Work work, int statement, long key, List<String> seen, List<String> mine) {
    List<String> all = finalLists.getOrDefault(key, List.of());
    if (!found.require(
        Lists.startsWith(all, seen),
        SNAPSHOT_ISOLATION,
        "%s saw %s in row %s, which ended as %s",
        work,
        seen,
        key,
        all)) {
      return;
    }
    List<String> later = all.subList(seen.size(), all.size());
    found.require(
        !work.tookEffect || Lists.startsWith(later, mine),
        SNAPSHOT_ISOLATION,
        "%s committed over a write to row %s that it had not seen",
        work,
        key);
    work.sights.add(
        new Work.Sight(
            statement,
            seen.isEmpty() ? null : byTag.get(seen.getLast()),
            later.isEmpty() ? null : byTag.get(later.getFirst())));
  }

  private void checkMoments() {
    var snapshots = new LinkedHashMap<Work, Moment>();
    var commits = new LinkedHashMap<Work, Moment>();
    var lastOfConnection = new HashMap<String, Moment>();
    for (Work work : transactions) {
      Transaction sent = work.sent;
      Statement first = work.first();
      var snapshot = new Moment("the snapshot of " + work, first.sent(), first.answered());
      boolean confirmed = sent.end() == End.COMMITTED;
      long latest = sent.end() == End.UNKNOWN ? Fact.NEVER : sent.endAnswered();
      var commit = new Moment("the end of " + work, sent.endSent(), latest);
      snapshots.put(work, snapshot);
      commits.put(work, commit);
      snapshot.precedes(commit);
      Moment previous = lastOfConnection.put(sent.connection(), confirmed ? commit : snapshot);
      if (previous != null) {
        previous.precedes(snapshot);
      }
    }
    for (Work work : transactions) {
      for (Work.Sight sight : work.sights) {
        if (sight.saw() != null) {
          commits.get(sight.saw()).precedes(snapshots.get(work));
        }
        if (sight.missed() != null) {
          snapshots.get(work).precedes(commits.get(sight.missed()));
        }
      }
    }
    var moments = new ArrayList<>(snapshots.values());
    moments.addAll(commits.values());
    schedule(moments);
  }

  private void schedule(List<Moment> moments) {
    var ready = new ArrayDeque<>(moments.stream().filter(it -> it.waitingFor == 0).toList());
    for (Moment moment; (moment = ready.poll()) != null; ) {
      found.require(
          moment.earliest <= moment.latest + skew,
          SNAPSHOT_ISOLATION,
          "%s must follow something that was sent after it had been answered",
          moment.name);
      for (Moment later : moment.next) {
        later.earliest = Math.max(later.earliest, moment.earliest);
        if (--later.waitingFor == 0) {
          ready.add(later);
        }
      }
    }
    for (Moment moment : moments) {
      found.require(
          moment.waitingFor == 0, SNAPSHOT_ISOLATION, "%s is in or after a cycle", moment.name);
    }
  }
}
