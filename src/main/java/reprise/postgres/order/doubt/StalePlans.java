package reprise.postgres.order.doubt;

import java.util.Set;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.model.Tracker;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;

/**
 * Finds the statements that may have run on an outdated plan, where a replay makes a fresh one. The
 * planner lists a table's heirs and inlines code before it waits for the heirs' locks. If an heir
 * leaves or such code is replaced meanwhile, the server keeps that plan for later Binds too.
 *
 * <p>Times are counts of ended transactions, as {@link Snapshot#finished} gives them.
 */
public final class StalePlans implements Tracker {
  /** For a commit that no snapshot has seen yet. */
  private static final long JUST_NOW = Long.MAX_VALUE;

  private final ConnectedSessions sessions;
  private long now;
  private long heirLeft;
  private long codeReplaced;

  public StalePlans(ConnectedSessions sessions) {
    this.sessions = sessions;
  }

  @Override
  public void closed(CapturedTransaction transaction) {
    if (!transaction.committed || !transaction.mayDrop) {
      return;
    }
    for (Action action : transaction.actions) {
      if (action.verb == Verb.SCHEMA) {
        Tokens command = action.footprint.effects.command();
        heirLeft = command.has("no", "inherit") ? JUST_NOW : heirLeft;
        codeReplaced = command.has("replace", "function") ? JUST_NOW : codeReplaced;
      }
    }
  }

  @Override
  public void observe(Snapshot snapshot) {
    now = snapshot.finished();
    heirLeft = Math.min(heirLeft, now);
    codeReplaced = Math.min(codeReplaced, now);
  }

  @Override
  public void began(Action action, long place) {
    action.stamping.begunAt = now;
  }

  @Override
  public void addDoubts(Action action, Set<Doubt> doubts) {
    if (mayHaveRun(action)) {
      doubts.add(Doubt.RACED);
    }
  }

  /** Replaced code counts for reads only, which taint nothing. */
  private boolean mayHaveRun(Action action) {
    Exchange call = action.call;
    Set<String> known = sessions.of(action).stalePlans;
    long planned = OldDefinitions.planned(action);
    boolean overtaken =
        (action.verb == Verb.QUERY || action.verb == Verb.DATA)
            && (planned < heirLeft
                || (planned < codeReplaced && action.footprint.releases.isEmpty()));
    if (overtaken && call.is(Exchange.Flag.PREPARED)) {
      known.add(call.statement.text());
    }
    return overtaken || (!known.isEmpty() && known.contains(call.statement.text()));
  }
}
