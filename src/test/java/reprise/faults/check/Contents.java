package reprise.faults.check;

import static reprise.faults.check.Promise.CAPTURE_IS_EXACT;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import reprise.faults.check.Fact.Captured;
import reprise.faults.check.Fact.End;
import reprise.faults.check.Fact.Mark;
import reprise.faults.check.Fact.Statement;
import reprise.faults.check.Fact.Window;

/**
 * Sets a complete capture beside what clients did. Its true start and stop lie somewhere within
 * their commands, so work that overlaps a command may be in it or not. Requests with no tag are
 * another load's.
 */
final class Contents {
  /** On PostgreSQL, a transaction that was open at the start has its session's ID with this bit. */
  private static final long EARLY_SESSION = 1L << 52;

  final Window window;
  final List<Captured> requests;

  /** Each transaction's first request. */
  final Map<Work, Long> openers = new LinkedHashMap<>();

  /** Where each transaction's snapshot is taken. */
  final Map<Work, Taking> snapshots = new LinkedHashMap<>();

  /** The request that made each transaction's writes take effect. */
  final Map<Work, Long> commits = new LinkedHashMap<>();

  private final Isolation clients;
  private final Violations found;
  private final long skew;
  private final Map<Work, List<Captured>> captured = new HashMap<>();
  private final Map<Work, Integer> statementCounts = new HashMap<>();
  private final Map<Long, Work> lastOfSession = new HashMap<>();
  private final Map<String, Long> sessionOfConnection = new HashMap<>();
  private final Map<Long, Integer> transactionsOfSession = new HashMap<>();
  private final List<Work> late = new ArrayList<>();

  /**
   * The step that takes a snapshot: the opener, or on PostgreSQL an auxiliary step before it. Only
   * a statement that is tried several times has a first and a last.
   *
   * @param places a read's tries, if one of them must have all of its order
   */
  record Taking(long first, long last, List<Long> places) {
    static Taking of(Captured opener, List<Captured> leadIns) {
      if (leadIns == null) {
        return new Taking(opener.id(), opener.id(), List.of());
      }
      Captured first = leadIns.getFirst();
      List<Captured> tries = Stream.concat(leadIns.stream(), Stream.of(opener)).toList();
      boolean onePlace =
          first.is(Mark.READS) && tries.stream().noneMatch(it -> it.is(Mark.AMID_UNORDERED));
      return new Taking(
          first.id(),
          first.is(Mark.EARLY_TRY) ? opener.id() : first.id(),
          onePlace ? tries.stream().map(Captured::id).toList() : List.of());
    }

    /** Narrows it to the earliest place behind the last commit that it saw, or else its last. */
    Taking behind(long commit) {
      if (places.isEmpty()) {
        return this;
      }
      long place = places.stream().filter(it -> it > commit).findFirst().orElse(last);
      return new Taking(place, place, List.of());
    }
  }

  Contents(Window window, List<Captured> all, Isolation clients, long skew, Violations found) {
    this.window = window;
    this.requests = all.stream().sorted(Comparator.comparingLong(Captured::id)).toList();
    this.clients = clients;
    this.skew = skew;
    this.found = found;
  }

  Captured request(long id) {
    return requests.get((int) id - 1);
  }

  /** What its captured statements saw. Those after the stop are in no capture. */
  List<Work.Sight> sights(Work work) {
    int statements = statementCounts.getOrDefault(work, 0);
    return work.sights.stream().filter(sight -> sight.statement() < statements).toList();
  }

  /** Whether one time is certainly before another. */
  boolean before(long one, long other) {
    return one + skew < other;
  }

  void check(long claimedRequests) {
    long counted = requests.stream().filter(it -> !it.kind().equals("auxiliary")).count();
    require(counted == claimedRequests, "it counts %s requests of %s", claimedRequests, counted);
    requests.stream()
        .filter(Captured::closes)
        .forEach(it -> transactionsOfSession.merge(it.session(), 1, Integer::sum));
    var open = new HashMap<Long, List<Captured>>();
    var leadIns = new HashMap<Long, List<Captured>>();
    for (Captured request : requests) {
      if (request.kind().equals("auxiliary") && !request.opens() && !request.closes()) {
        if (!open.containsKey(request.session())
            && (request.is(Mark.TAKES_SNAPSHOT) || request.is(Mark.EARLY_TRY))) {
          leadIns.computeIfAbsent(request.session(), _ -> new ArrayList<>()).add(request);
        }
        continue;
      }
      List<Captured> steps = open.computeIfAbsent(request.session(), _ -> new ArrayList<>());
      require(request.opens() == steps.isEmpty(), "a transaction is cut at %s", request);
      steps.add(request);
      if (request.closes()) {
        match(steps, Taking.of(steps.getFirst(), leadIns.remove(request.session())));
        open.remove(request.session());
      }
    }
    require(open.isEmpty(), "these transactions have no end: %s", open);
    clients.transactions.forEach(this::checkPresent);
    for (Work work : late) {
      Captured end = captured.containsKey(work) ? captured.get(work).getLast() : null;
      require(
          end == null
              ? !before(window.startReturned(), work.first().sent())
              : end.kind().equals("commit") && end.is(Mark.INTERRUPTED),
          "%s is changed rows, and its own session did not give its commit up",
          work);
    }
  }

  private void match(List<Captured> steps, Taking snapshot) {
    List<Captured> tagged = steps.stream().filter(it -> !Lists.tags(it.sql()).isEmpty()).toList();
    if (tagged.isEmpty()) {
      return;
    }
    Captured last = steps.getLast();
    Work work = clients.byTag.get(Lists.tags(tagged.getFirst().sql()).getLast());
    if (!require(work != null, "no client sent %s", tagged.getFirst())) {
      return;
    }
    // A commit that was given up, and took effect after all, is changed rows in a session apart.
    boolean settledLate =
        work.sent.end() == End.UNKNOWN
            && tagged.getFirst().kind().equals("commit")
            && transactionsOfSession.get(last.session()) == 1;
    if (settledLate) {
      late.add(work);
    } else {
      require(captured.put(work, steps) == null, "%s is in it twice", work);
      checkSession(work, last.session());
    }
    boolean committed = last.kind().equals("commit") && last.answer().sqlState().isEmpty();
    if (committed && !work.appended.isEmpty()) {
      require(commits.put(work, last.id()) == null, "%s commits twice", work);
      require(work.tookEffect, "it commits %s, which had no effect in production", work);
      require(
          !before(window.stopReturned(), work.sent.endSent())
              && (work.sent.end() == End.UNKNOWN
                  || !before(work.sent.endAnswered(), window.startCalled())),
          "%s committed outside the window",
          work);
    }
    if (tagged.getFirst().kind().equals("commit")) {
      require(
          settledLate || !before(window.startReturned(), work.first().sent()),
          "%s began in the window, and has only its changed rows",
          work);
    } else {
      openers.put(work, steps.getFirst().id());
      snapshots.put(work, snapshot);
      statementCounts.put(work, tagged.size());
      matchStatements(work, tagged, committed);
      matchEnd(work, steps);
    }
  }

  private void checkSession(Work work, long session) {
    Work previous = lastOfSession.put(session, work);
    long plain =
        before(window.startReturned(), work.first().sent()) ? session : session & ~EARLY_SESSION;
    require(
        sessionOfConnection.computeIfAbsent(work.sent.connection(), _ -> plain) == plain
            && (previous == null
                || (previous.sent.connection().equals(work.sent.connection())
                    && previous.first().sent() <= work.first().sent())),
        "%s is in the wrong session, or out of order in it",
        work);
  }

  private void matchStatements(Work work, List<Captured> tagged, boolean committed) {
    List<Statement> sent = work.sent.statements();
    require(
        !before(window.stopReturned(), work.first().sent())
            && !before(work.first().answered(), window.startCalled()),
        "%s began outside the window",
        work);
    require(tagged.size() <= sent.size(), "%s has too many statements", work);
    for (int i = 0; i < sent.size(); i++) {
      Statement statement = sent.get(i);
      if (i < tagged.size()) {
        require(
            isSame(statement, tagged.get(i), work), "%s was sent as %s", tagged.get(i), statement);
      } else {
        require(!committed && !isDue(statement), "it lacks %s", statement);
      }
    }
  }

  private static boolean isSame(Statement sent, Captured request, Work work) {
    if (!request.sql().equals(sent.sql())
        || !request.kind().equals(sent.append() ? "write" : "read")) {
      return false;
    }
    if (!Work.succeeded(sent)) {
      return sent.answered() == Fact.NEVER
          || work.sent.autocommit()
          || sent.sqlState().equals(request.answer().sqlState());
    }
    return request.answer().sqlState().isEmpty()
        && request.answer().rowCount() == sent.rows().size()
        && Lists.startsWith(sent.rows(), request.rows());
  }

  private void matchEnd(Work work, List<Captured> steps) {
    if (!before(work.sent.endAnswered(), window.stopCalled())) {
      return;
    }
    Captured last = steps.getLast();
    String end = last.kind() + last.answer().sqlState();
    boolean oneRead = work.sent.autocommit() && work.appended.isEmpty();
    boolean same =
        switch (work.sent.end()) {
          case COMMITTED -> end.equals(oneRead ? "read" : "commit");
          case LOST_CONFLICT -> last.answer().sqlState().equals("40001");
          case ROLLED_BACK -> end.equals("rollback");
          case FAILED -> !end.equals("commit");
          case UNKNOWN -> true;
        };
    require(same, "%s ended as %s, not as %s", work, work.sent.end(), last);
  }

  private void checkPresent(Work work) {
    require(
        captured.containsKey(work)
            || !before(window.startReturned(), work.first().sent())
            || !isDue(work.first()),
        "it lacks %s",
        work);
    boolean inWindow = work.tookEffect && before(window.startReturned(), work.sent.endSent());
    require(
        commits.containsKey(work)
            || !inWindow
            || work.sent.end() != End.COMMITTED
            || !before(work.sent.endAnswered(), window.stopCalled()),
        "it lacks the commit of %s",
        work);
    // An unconfirmed commit is placed by the snapshots that saw it.
    for (Work.Sight sight : sights(work)) {
      Work writer = sight.saw();
      require(
          writer == null
              || commits.containsKey(writer)
              || !before(window.startReturned(), writer.sent.endSent()),
          "it lacks the commit of %s, which %s saw",
          writer,
          work);
    }
  }

  private boolean isDue(Statement statement) {
    return Work.succeeded(statement) && before(statement.answered(), window.stopCalled());
  }

  private boolean require(boolean holds, String otherwise, Object... details) {
    return found.require(holds, CAPTURE_IS_EXACT, otherwise, details);
  }
}
