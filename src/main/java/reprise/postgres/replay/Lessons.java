package reprise.postgres.replay;

import java.util.List;
import reprise.postgres.server.OffLoop;
import reprise.run.Baselines;
import reprise.run.Runs;

/** What the end of a run settles for later runs, and what borrowed roles leave in doubt. */
final class Lessons {
  private final OffLoop loop;
  private final Runs runs;
  private final String run;
  private final BorrowedRoles borrowed;

  Lessons(OffLoop loop, Runs runs, Attempt.Ticket ticket) {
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
