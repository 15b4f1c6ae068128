package reprise.postgres.order.model;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.Touch;
import reprise.postgres.analysis.footprint.ChangeOutline;
import reprise.postgres.analysis.footprint.Footprint;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.TwoPhaseCommits;
import reprise.postgres.sql.text.AccessMode;
import reprise.postgres.sql.text.Verb;

/** A transaction while it is assembled. The fields are those of a {@link CapturedTransaction}. */
public final class TransactionDraft {
  /**
   * What an {@link Action} is made of.
   *
   * @param savepoint the innermost that the client has set, if any
   */
  public record Call(
      Exchange call,
      Footprint footprint,
      @Nullable ChangeOutline outline,
      Verb verb,
      boolean spread,
      boolean tooLate,
      @Nullable String savepoint,
      long latestEnd) {}

  public final CapturedSession client;
  public final List<Call> calls = new ArrayList<>();
  public @Nullable CapturedTransaction head;
  public boolean continues;
  public boolean endedUnheard;
  public @Nullable Call committingCall;
  public @Nullable Exchange end;
  public TwoPhaseCommits.@Nullable Pair prepares;
  public TwoPhaseCommits.@Nullable Pair resolves;
  public AccessMode accessMode = AccessMode.DEFAULT;
  public long commitNotices;
  public List<String> commitWarnings = List.of();
  public int commitMillis;
  public long xid;
  public long closing;
  public long latestEnd;
  public long lostAt;
  public boolean keepsSettings;
  public boolean committed;
  public boolean commitFailed;
  public boolean oneSnapshot;
  public boolean mayHoldAdvisoryLocks;
  public boolean followsDroppedSetting;
  public boolean bypassed;
  public boolean redefines;
  public boolean nests;
  public List<Touch> deferred = List.of();

  /** Whether its last statement succeeded, and nothing followed. */
  public boolean leftIdle;

  public boolean sessionEnded;

  /** With these two its {@link TransactionState} begins. */
  public boolean block;

  public boolean doubtful;

  public TransactionDraft(CapturedSession client) {
    this.client = client;
  }

  /** About when its end was answered. */
  public long answered() {
    return answered(end, closing, commitMillis);
  }

  static long answered(@Nullable Exchange end, long closing, int commitMillis) {
    return end == null ? closing + 1000L * commitMillis : end.end;
  }

  public CapturedTransaction freeze() {
    return new CapturedTransaction(this);
  }
}
