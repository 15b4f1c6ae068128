package reprise.faults.check;

import static reprise.faults.check.Promise.MISMATCHES_ARE_REPORTED;
import static reprise.faults.check.Promise.NO_FALSE_MISMATCH;
import static reprise.faults.check.Promise.WRITES_APPLY_ONCE;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import reprise.faults.check.Fact.Answer;
import reprise.faults.check.Fact.Captured;
import reprise.faults.check.Fact.End;
import reprise.faults.check.Fact.Mark;
import reprise.faults.check.Fact.Ran;
import reprise.faults.check.Fact.Reported;
import reprise.faults.check.Fact.Statement;

/** Sets what a run reported, and the rows that it left, beside what the test database answered. */
record Findings(
    Ran run,
    List<Reported> reported,
    Isolation clients,
    Contents capture,
    Graph graph,
    Executions executions,
    Violations found) {

  void check() {
    List<Captured> own = executions.ownRequests();
    boolean whole = run.stretch().equals(Fact.Stretch.ALL);
    long requests = own.stream().filter(it -> !it.kind().equals("auxiliary")).count();
    require(run.requests() == requests, "it judged %s requests of %s", run.requests(), requests);
    boolean clean = reported.isEmpty() && run.finalStateEqual();
    boolean comparedNothing =
        own.stream().allMatch(it -> it.kind().equals("auxiliary") || it.is(Mark.INTERRUPTED));
    String verdict = !clean ? "regressions" : comparedNothing ? "inconclusive" : "consistent";
    require(
        run.mismatches() == reported.size() && run.verdict().equals(verdict),
        "it is %s with %s mismatches, and lists %s",
        run.verdict(),
        run.mismatches(),
        reported.size());
    checkEachOnce();
    checkExcuses(requests);
    reported.forEach(this::checkPath);
    boolean bugFree = run.bug().isEmpty() || run.bug().startsWith("slow");
    found.require(
        clean || !bugFree,
        NO_FALSE_MISMATCH,
        "run %s has no planted bug, and reports %s mismatches and equal rows: %s",
        run.run(),
        reported.size(),
        run.finalStateEqual());
    // A slice compares the rows at its cut, and reports a later lost write as a mismatch.
    if (bugFree || (whole ? run.finalStateEqual() : clean)) {
      checkRows();
    }
  }

  /** A request that several attempts answered differently may be reported or not. */
  private void checkEachOnce() {
    Set<Long> listed = new HashSet<>();
    reported.forEach(it -> require(listed.add(it.request()), "%s is reported twice", it.request()));
    List<Captured> own = executions.ownRequests();
    require(
        own.stream().map(Captured::id).toList().containsAll(listed),
        "it reports requests of another slice");
    for (Captured request : own) {
      List<Answer> answers = executions.answers(request.id());
      boolean judged =
          !request.is(Mark.INTERRUPTED)
              && !request.is(Mark.UNDECIDABLE)
              && !request.kind().equals("auxiliary");
      if (listed.contains(request.id())) {
        require(
            answers.stream().anyMatch(answer -> !answer.equals(request.answer())),
            "%s is reported, and always matched",
            request);
      } else {
        require(
            !judged || answers.isEmpty() || answers.contains(request.answer()),
            "%s got %s, and is not reported",
            request,
            answers);
      }
    }
  }

  /** The product's marks excuse other answers only for the 0.1% that a run may leave undecided. */
  private void checkExcuses(long requests) {
    List<Long> excused =
        executions.ownRequests().stream()
            .filter(
                it -> it.is(Mark.UNDECIDABLE) && !executions.answers(it.id()).contains(it.answer()))
            .map(Captured::id)
            .toList();
    require(
        excused.size() * 1000L <= requests,
        "these of %s requests got other answers: %s",
        requests,
        excused);
  }

  private void checkPath(Reported mismatch) {
    List<Long> path = mismatch.path();
    boolean valid =
        !path.isEmpty()
            && path.getLast() == mismatch.request()
            && IntStream.range(1, path.size())
                .allMatch(i -> graph.isStep(path.get(i - 1), path.get(i)))
            && (mismatch.fromBase()
                || (!graph.isJoin(path.getFirst())
                    && capture.request(path.getFirst()).kind().equals("commit")));
    if (require(valid, "the path of %s is none of the plan's", mismatch)) {
      checkSource(mismatch);
    }
  }

  /** The path of a statement on one row starts at the commit whose tag it saw last. */
  private void checkSource(Reported mismatch) {
    Captured request = capture.request(mismatch.request());
    List<String> tags = Lists.tags(request.sql());
    if (tags.isEmpty() || request.kind().equals("commit")) {
      return;
    }
    Work work = clients.byTag.get(tags.getFirst());
    Statement sent =
        work.sent.statements().stream()
            .filter(it -> tags.contains(it.tag()))
            .findAny()
            .orElseThrow();
    if (sent.low() != sent.high() || !Work.succeeded(sent)) {
      return;
    }
    long source =
        Lists.tags(String.join("", sent.rows())).stream()
            .map(clients.byTag::get)
            .filter(writer -> writer != work)
            .mapToLong(writer -> capture.commits.getOrDefault(writer, 0L))
            .max()
            .orElse(0);
    require(
        source == (mismatch.fromBase() ? 0 : mismatch.path().getFirst()),
        "%s read from commit %s",
        mismatch,
        source);
  }

  /** Each row must be production's, cut exactly where the window ends. */
  private void checkRows() {
    SortedMap<Long, List<String>> replayed = Lists.byKey(run.rows());
    var keys = new TreeSet<>(replayed.keySet());
    keys.addAll(clients.finalLists.keySet());
    for (long key : keys) {
      List<String> tags = replayed.getOrDefault(key, List.of());
      List<String> all = clients.finalLists.getOrDefault(key, List.of());
      found.require(
          Lists.startsWith(all, tags)
              && tags.stream().allMatch(this::mayBeThere)
              && all.stream().skip(tags.size()).noneMatch(this::mustBeThere),
          WRITES_APPLY_ONCE,
          "run %s left %s in row %s, which in production ended as %s",
          run.run(),
          tags,
          key,
          all);
    }
  }

  private boolean mayBeThere(String tag) {
    Work work = clients.byTag.get(tag);
    return work != null
        && (capture.commits.containsKey(work)
            || !capture.before(capture.window.startReturned(), work.sent.endSent()));
  }

  private boolean mustBeThere(String tag) {
    Work work = clients.byTag.get(tag);
    return work != null
        && (capture.commits.containsKey(work)
            ? executions.reaches(capture.commits.get(work))
            : work.sent.end() == End.COMMITTED
                && capture.before(work.sent.endAnswered(), capture.window.stopCalled()));
  }

  private boolean require(boolean holds, String otherwise, Object... details) {
    return found.require(
        holds, MISMATCHES_ARE_REPORTED, "run " + run.run() + ": " + otherwise, details);
  }
}
