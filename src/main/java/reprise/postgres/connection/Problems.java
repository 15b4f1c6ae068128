package reprise.postgres.connection;

import java.util.ArrayList;
import java.util.List;
import reprise.model.Failure;

/** Gathers what would stop or weaken a capture or a replay. */
public record Problems(List<Problem> problems) {
  /** If it does not block, it only makes verdicts weaker. */
  public record Problem(boolean blocks, String what, String fix) {}

  public Problems() {
    this(new ArrayList<>());
  }

  public void blocks(String what, String fix) {
    problems.add(new Problem(true, what, fix));
  }

  public void weakens(String what, String fix) {
    problems.add(new Problem(false, what, fix));
  }

  /** Runs one of the checks that a command makes itself. Its failure is the problem. */
  public void attempt(boolean blocks, String fix, Runnable check) {
    try {
      check.run();
    } catch (Failure failure) {
      problems.add(new Problem(blocks, Failure.describe(failure), fix));
    }
  }

  /** Each of the query's rows has a problem's three fields. */
  public void ask(Database database, String query, Object... arguments) {
    database
        .rows(query, arguments)
        .forEach(
            row -> problems.add(new Problem(row.get(0).startsWith("t"), row.get(1), row.get(2))));
  }
}
