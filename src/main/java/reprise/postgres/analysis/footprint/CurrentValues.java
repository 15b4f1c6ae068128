package reprise.postgres.analysis.footprint;

import java.util.HashSet;
import java.util.Set;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.effects.Generation;

/** Which of a session's {@code currval} and {@code lastval} a replay has as production had. */
public final class CurrentValues {

  private final Set<String> known = new HashSet<>(0);

  /**
   * Takes the session's next statement, and tells whether a replay has the values that it asks for.
   *
   * @param repeated whether a replay is sure to run it as production did
   */
  public boolean follow(Footprint footprint, boolean repeated) {
    Effects effects = footprint.effects;
    boolean had = known.containsAll(effects.generation.asksBeforeDrawing);
    if (effects.code.opaque) {
      known.clear();
    }
    if (footprint.values.drewKnown.isEmpty()) {
      return had && known.containsAll(effects.generation.asksAfterDrawing);
    }
    known.add(Generation.LAST);
    footprint.values.drewKnown.forEach(
        (sequence, recorded) -> {
          if (recorded && repeated) {
            known.add(sequence);
          } else {
            forget(sequence);
          }
        });
    return had && known.containsAll(effects.generation.asksAfterDrawing);
  }

  /** Takes a sequence that a replay may have left with another value. An empty name may be any. */
  public void forget(String sequence) {
    if (sequence.isEmpty()) {
      known.clear();
    } else {
      known.remove(sequence);
      known.remove(Generation.LAST);
    }
  }
}
