package reprise.postgres.order.session;

import java.util.List;
import reprise.postgres.order.model.CallArguments;
import reprise.postgres.order.model.TransactionDraft;
import reprise.postgres.raw.Exchange;
import reprise.postgres.sql.text.AccessMode;
import reprise.postgres.sql.text.SettingChange;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;

/** Follows one transaction's access mode, so that a replay can begin it as its client did. */
final class AccessModes {
  private final OpenSession session;
  private final TransactionDraft transaction;
  private final AccessMode inherited;
  private AccessMode current;

  /** Whether a statement has run under the mode that the transaction begins with. */
  private boolean inUse;

  AccessModes(OpenSession session, TransactionDraft transaction) {
    this.session = session;
    this.transaction = transaction;
    inherited = session.chainedMode;
    session.chainedMode = AccessMode.DEFAULT;
    begin(inherited);
  }

  /**
   * Takes a statement that succeeded. Returns whether it makes the transaction read-only from here
   * on, which only a statement at this place can do.
   */
  boolean turnsReadOnly(Verb verb, Tokens sql, boolean inSavepoint) {
    if (verb != Verb.BEGIN) {
      inUse |= verb != Verb.SESSION && verb != Verb.LOCK;
      if (AccessMode.allowsWrites(sql)) {
        begin(AccessMode.READ_WRITE);
      }
      return false;
    }
    AccessMode stated = AccessMode.statedBy(sql).orElse(null);
    if (stated == AccessMode.READ_ONLY && inUse) {
      current = inSavepoint ? current : stated;
      return true;
    }
    if (stated != null) {
      begin(stated);
    }
    return false;
  }

  /** A replay repeats such a setting, but has to begin a chained transaction with it. */
  void follow(List<SettingChange> changes, Exchange call) {
    for (SettingChange change : changes) {
      if (AccessMode.forbidsWrites(change, CallArguments.of(call))) {
        current = AccessMode.READ_ONLY;
      }
    }
  }

  /** The server forgets what a transaction set if that has failed outside any savepoint. */
  void end(Tokens sql, boolean failed) {
    if (sql.has("and", "chain")) {
      session.chainedMode = failed ? inherited : current;
    }
  }

  private void begin(AccessMode mode) {
    transaction.accessMode = mode;
    current = mode;
  }
}
