package reprise.postgres.objects;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The tables for whose rows a statement may run code twice, in a way that shows. Under READ
 * COMMITTED, the server computes a row again if it has changed by the time that it is locked.
 */
final class Recomputed {
  /** Where that code writes or draws. */
  final Set<Table> withEffects = new HashSet<>(0);

  final Set<Table> withNotices = new HashSet<>(0);

  /** {@code computed} is what runs for a row of those tables before it is locked. */
  void note(List<Table> tables, Trace computed) {
    if (computed.draws || computed.accesses.stream().anyMatch(it -> it.changes() != 0)) {
      withEffects.addAll(tables);
    }
    if (computed.raisesNotices) {
      withNotices.addAll(tables);
    }
  }
}
