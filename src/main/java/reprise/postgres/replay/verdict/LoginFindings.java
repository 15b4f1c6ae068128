package reprise.postgres.replay.verdict;

import java.util.List;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.replay.execute.BorrowedRoles;
import reprise.postgres.replay.execute.Logins;
import reprise.postgres.replay.execute.ReplayAttempt;
import reprise.run.Baselines;
import reprise.run.Runs;

/** What the end of a run settles for later runs, and what borrowed roles leave in doubt. */
final class LoginFindings {
  private final OffLoop loop;
  private final Runs runs;
  private final String run;
  private final BorrowedRoles borrowed;

  LoginFindings(OffLoop loop, Runs runs, ReplayAttempt.Ticket ticket) {
    this.loop = loop;
    this.runs = runs;
    run = ticket.run();
    borrowed = new BorrowedRoles(ticket.borrowed(), runs, run);
  }

  /** For a run in which nothing differed beyond doubt. */
  void noteClean() {
    loop.call(() -> runs.note(run, Baselines.CLEAN));
    if (borrowed.isNeeded()) {
      loop.call(borrowed::settle);
    }
  }

  /** Adds those of the differing tables that a login may explain, and says so. */
  void addDoubts(List<String> differing, List<String> doubtful, List<String> notes) {
    boolean spread = !differing.isEmpty() && loop.call(borrowed::mayHaveSpread);
    if (spread) {
      doubtful.addAll(differing);
    }
    if (spread || (borrowed.isNeeded() && loop.call(borrowed::hasExcused))) {
      notes.add(BorrowedRoles.DOUBT);
    }
    if (loop.call(() -> runs.hasNote(run, Logins.LOWERED))) {
      notes.add(Logins.WARNING);
    }
  }
}
