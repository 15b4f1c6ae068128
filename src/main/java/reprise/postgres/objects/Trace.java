package reprise.postgres.objects;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** What one piece of the database's code does, with all that it calls. */
final class Trace {
  final Set<Effects.Access> accesses = new LinkedHashSet<>();

  final Set<Doubt> doubts = EnumSet.noneOf(Doubt.class);

  /** Whether it is being followed, so that code which calls it again learns only a part of it. */
  boolean open;

  /** Whether it has an update that leaves other values if its runs come in another order. */
  boolean overwrites;

  /** Whether it draws from a sequence, or has a default make up a value. */
  boolean draws;

  /** Whether it may raise a message that is no error. */
  boolean raisesNotices;

  /** As {@link Effects#sums}. */
  boolean sums;

  /** Whether it may fail on several rows, of which their order picks one. */
  boolean mayMeetBadRows;

  /** What it returns. */
  Result rows = Result.UNKNOWN;

  static Trace of(Trace... parts) {
    var all = new Trace();
    List.of(parts).forEach(all::include);
    return all;
  }

  void include(Trace inner) {
    if (inner != this) {
      accesses.addAll(inner.accesses);
      doubts.addAll(inner.doubts);
      overwrites |= inner.overwrites;
      draws |= inner.draws;
      raisesNotices |= inner.raisesNotices;
      mayMeetBadRows |= inner.mayMeetBadRows;
      sums |= inner.sums;
    }
  }

  List<Effects.Access> reads() {
    return accesses.stream()
        .filter(it -> it.mode() == Effects.Mode.READ || it.mode() == Effects.Mode.LOCK)
        .toList();
  }

  /** Whether one run of it may overwrite, or read, what another wrote. */
  boolean dependsOnOrder() {
    return overwrites || changesAnyOf(reads());
  }

  boolean changesAnyOf(List<Effects.Access> reads) {
    var changes = new HashMap<Table, Long>();
    accesses.forEach(it -> changes.merge(it.table(), it.changes(), (a, b) -> a | b));
    return reads.stream().anyMatch(it -> (changes.getOrDefault(it.table(), 0L) & it.uses()) != 0);
  }
}
