package reprise.postgres.order.session;

import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.SessionState;
import reprise.postgres.raw.Sight;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;

/**
 * Makes a replica's records like a primary's. Its part of a capture is the same stretch of the log,
 * so what it read before it had replayed the base is from before the capture.
 */
record ReplicaRecords(Schema schema, Snapshot first) {
  private static final long[] UNLISTED = new long[0];
  private static final Set<String> OF_SESSIONS =
      Tokens.words("set reset prepare deallocate discard load");
  private static final Set<Verb> OF_TRANSACTIONS =
      EnumSet.of(Verb.BEGIN, Verb.SAVEPOINT, Verb.RELEASE, Verb.ROLLBACK_TO);

  /** A replay's session refuses writes, and its stand-in says that it is in recovery. */
  static SessionState forReplay(SessionState state) {
    var startup = new LinkedHashMap<>(state.startup());
    startup.put("default_transaction_read_only", "on");
    startup.put(SessionState.ON_A_REPLICA, "on");
    return state.startingWith(startup);
  }

  /**
   * Afterwards the replica had replayed the log as it was at the record's start, and each snapshot
   * sees at least as much as the true one did.
   */
  void restate(Exchange record) {
    if (record.isCutOff()) {
      return;
    }
    Sight sight = record.sight;
    record.beforeBase =
        (sight.opens() || record.outcome.failed())
            && record.start - sight.early() <= first.clock()
            && sight.seenBelow() < first.xmax();
    record.start -= sight.ahead();
    record.end -= sight.ahead();
    record.closing -= sight.ahead();
    if (sight.opens()) {
      long xmax = Math.max(sight.xmax(), sight.seenBelow());
      record.before = new Snapshot(xmax, UNLISTED, record.start);
      if (sight.xmax() != 0 && !record.is(Exchange.Flag.ONE_SNAPSHOT)) {
        record.after = new Snapshot(xmax, UNLISTED, record.end);
      }
    }
  }

  /**
   * Drops a transaction's reads from before the base. What it did to its session stays. Returns
   * whether anything is left.
   */
  boolean sift(OpenSession session) {
    List<Exchange> records = session.pending;
    if (!session.precedesBase && records.stream().noneMatch(it -> it.beforeBase)) {
      return true;
    }
    if (records.isEmpty()) {
      return false;
    }
    Exchange last = records.getLast();
    session.precedesBase = last.isAmidTransaction();
    if (session.head == null && records.stream().noneMatch(this::changesSession)) {
      records.clear();
      return false;
    }
    records.removeIf(it -> !changesSession(it) && !controlsTransaction(it));
    records.forEach(it -> it.misplaced = true);
    if (!records.isEmpty()) {
      records.getLast().set(Exchange.Flag.COMMITS, last.is(Exchange.Flag.COMMITS));
      records.getLast().set(Exchange.Flag.ROLLS_BACK, last.is(Exchange.Flag.ROLLS_BACK));
    }
    return true;
  }

  private boolean changesSession(Exchange record) {
    Effects effects = schema.effects(record.statement.text());
    return record.type == Exchange.Type.STATEMENT
        && !record.outcome.failed()
        && (effects.changesSession()
            || effects.command().isAny(0, OF_SESSIONS)
            || effects.command().has("with", "hold"));
  }

  private boolean controlsTransaction(Exchange record) {
    Verb verb = schema.effects(record.statement.text()).verb();
    return !record.outcome.failed() && (verb.endsTransaction() || OF_TRANSACTIONS.contains(verb));
  }
}
