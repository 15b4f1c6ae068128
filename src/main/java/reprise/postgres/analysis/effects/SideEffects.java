package reprise.postgres.analysis.effects;

import reprise.postgres.analysis.effects.Effects.Mode;

/** What an expression that is followed by itself, as a default is, adds to its statement. */
public final class SideEffects {
  private SideEffects() {}

  /** Leaves out its accesses, its doubts and the values that it makes up. */
  public static void add(Effects inner, Effects to) {
    addCode(inner, to);
    addLocks(inner, to);
    addWrites(inner, to);
    to.session.changes |= inner.session.changes;
    to.session.readsSettings |= inner.session.readsSettings;
    to.session.listsSchemas |= inner.session.listsSchemas;
    to.session.readsUser |= inner.session.readsUser;
    to.generation.asksBeforeDrawing.addAll(inner.generation.asksBeforeDrawing);
    to.generation.peeksAtSequences |= inner.generation.peeksAtSequences;
    to.times.readsClock |= inner.times.readsClock;
    to.notifies |= inner.notifies;
    to.channels.include(inner.channels);
  }

  private static void addCode(Effects inner, Effects to) {
    to.code.routines.addAll(inner.code.routines);
    to.code.definitions.addAll(inner.code.definitions);
    to.code.opaque |= inner.code.opaque || inner.code.definesTemporary;
    to.code.readsAnything |= inner.code.readsAnything;
    to.code.manySnapshots |= inner.code.manySnapshots;
    to.code.runsAtCommit |= inner.code.runsAtCommit;
    to.code.commandsServer |= inner.code.commandsServer;
    to.handlers.maySubcommit |= inner.handlers.maySubcommit && takesRows(inner);
    to.handlers.catchesConflicts |= inner.handlers.catchesConflicts && takesRows(inner);
    to.handlers.catchesDeadlocks |= inner.handlers.catchesDeadlocks && takesRows(inner);
  }

  private static void addLocks(Effects inner, Effects to) {
    to.advisory.takes |= inner.advisory.takes;
    to.advisory.releases |= inner.advisory.releases;
    to.advisory.awaits |= inner.advisory.awaits;
    to.advisory.keeps |= inner.advisory.keeps;
    to.advisory.keys.include(inner.advisory.keys);
    to.locking.forUpdate |= inner.locking.forUpdate;
    to.locking.analyzes |= inner.locking.analyzes;
    to.locking.skipping.addAll(inner.locking.skipping);
    to.locking.mayWaitWithoutKeeping |=
        inner.locking.mayWaitWithoutKeeping && (takesRows(inner) || inner.advisory.takes);
  }

  /** It runs for a row that is then skipped, too. */
  private static void addWrites(Effects inner, Effects to) {
    to.writing.indirect |= takesRows(inner) || inner.largeObjects.writes || inner.notifies;
    to.writing.defersChecks |= inner.writing.defersChecks;
    to.writing.mayDropRows.addAll(inner.writing.mayDropRows);
    to.writing.hasOrderlessLoop |= inner.writing.hasOrderlessLoop;
    to.writing.updatedOnce.addAll(inner.writing.updatedOnce);
    to.recomputed.withEffects.addAll(inner.recomputed.withEffects);
    to.largeObjects.include(inner.largeObjects);
  }

  private static boolean takesRows(Effects effects) {
    return effects.accesses.stream().anyMatch(it -> it.mode() != Mode.READ);
  }
}
