package reprise.postgres.analysis.effects;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import reprise.postgres.analysis.tables.Scale;
import reprise.postgres.analysis.tables.Table;

/** What one piece of the database's code does, with all that it calls. */
public final class CodeEffects {
  public final Set<Effects.Access> accesses = new LinkedHashSet<>();

  public final Set<Doubt> doubts = EnumSet.noneOf(Doubt.class);

  /** Whether it is being followed, so that code which calls it again learns only a part of it. */
  public boolean open;

  public final Set<RepeatedWrite> writes = new LinkedHashSet<>();

  /** Whether it has another effect than those, of which the last run's stays. */
  public boolean overwrites;

  /** Whether it asks how many rows a statement has come to. */
  public boolean countsRows;

  /** Whether it catches errors. */
  public boolean catches;

  /** Whether it draws from a sequence, or has a default make up a value. */
  public boolean draws;

  /** Whether it takes a default whose code writes, draws or changes the session. */
  public boolean fillsWithEffects;

  /** Whether it may raise a message that is no error. */
  public boolean raisesNotices;

  /** As {@link ResultShape#sums}. */
  public boolean sums;

  /** As {@link ResultShape#scales}. */
  public final Set<Scale> scales = new HashSet<>(0);

  /** The most digits that its {@code numeric} parameters may have, if it is to round no total. */
  public int passable = Integer.MAX_VALUE;

  /** Whether it may fail on several rows, of which their order picks one. */
  public boolean mayMeetBadRows;

  /** What it returns. */
  public ResultFacts rows = ResultFacts.UNKNOWN;

  public static CodeEffects of(CodeEffects... parts) {
    var all = new CodeEffects();
    List.of(parts).forEach(all::include);
    return all;
  }

  public void include(CodeEffects inner) {
    if (inner != this) {
      accesses.addAll(inner.accesses);
      doubts.addAll(inner.doubts);
      writes.addAll(inner.writes);
      overwrites |= inner.overwrites;
      countsRows |= inner.countsRows;
      catches |= inner.catches;
      draws |= inner.draws;
      fillsWithEffects |= inner.fillsWithEffects;
      raisesNotices |= inner.raisesNotices;
      mayMeetBadRows |= inner.mayMeetBadRows;
      sums |= inner.sums;
      scales.addAll(inner.scales);
      passable = Math.min(passable, inner.passable);
    }
  }

  public List<Effects.Access> reads() {
    return accesses.stream()
        .filter(it -> it.mode() == Effects.Mode.READ || it.mode() == Effects.Mode.LOCK)
        .toList();
  }

  /** Whether one run of it may overwrite, or read, the rows that another wrote. */
  public boolean dependsOnOrder() {
    return !Commutativity.holds(this, null);
  }

  /** Whether it locks and writes no row, draws no value and raises no notice. */
  public boolean onlyReads() {
    return !(draws || overwrites || raisesNotices)
        && accesses.stream().allMatch(it -> it.mode() == Effects.Mode.READ);
  }

  /** Whether it matters how often it runs, even where nothing uses its result. */
  public boolean hasEffects() {
    return accesses.stream().anyMatch(it -> it.changes() != 0);
  }

  public boolean changesAnyOf(List<Effects.Access> reads) {
    var changes = new HashMap<Table, Long>();
    accesses.forEach(it -> changes.merge(it.table(), it.changes(), (a, b) -> a | b));
    return reads.stream().anyMatch(it -> (changes.getOrDefault(it.table(), 0L) & it.uses()) != 0);
  }
}
