package reprise.postgres.analysis.footprint;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import reprise.model.Touch;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.tables.Selection;

/**
 * What a write may meet if only its own choices and values differ from production's. All other rows
 * are then production's, so look-ups and value objects still confine it.
 */
final class OwnDeviation {
  private static final Set<Doubt> OWN =
      EnumSet.of(Doubt.ARBITRARY, Doubt.VOLATILE, Doubt.GENERATED);

  private OwnDeviation() {}

  /**
   * Stands for its {@link Footprint#reads} and {@link Deviations#taken}. Null if it is no narrower.
   *
   * @param rechecks whether it may check foreign keys that it leaves as they are
   * @param allowed gives the rows that the text allows an access
   */
  static @Nullable List<Touch> of(
      Footprint footprint, boolean rechecks, Function<Effects.Access, List<Touch>> allowed) {
    Effects effects = footprint.effects;
    if (footprint.releases.isEmpty()
        || (footprint.doubts.isEmpty() && footprint.values.unknown.isEmpty())
        || !OWN.containsAll(footprint.doubts)
        || effects.code.opaque
        || effects.locking.exclusive
        || effects.accesses.stream().anyMatch(it -> it.table().namesakes != null)
        || effects.accesses.stream().noneMatch(it -> mayBeNarrower(it, effects, allowed))) {
      return null;
    }
    ActualFootprint any = footprint.actual.forAnyRun();
    effects.accesses.stream()
        .filter(it -> rechecks || !it.isRecheck())
        .forEach(it -> any.add(it, allowed.apply(it), false, false));
    var touches = new ArrayList<>(any.reads);
    touches.addAll(footprint.actual.reads);
    touches.addAll(Deviations.uniqueValues(footprint));
    Set<String> searched =
        footprint.searched.stream().map(Touch::table).collect(Collectors.toSet());
    for (Touch lock : any.releases) {
      if (searched.contains(lock.table())) {
        touches.add(new Touch(Touch.Mode.AMEND, lock.table(), lock.low(), lock.high()));
      }
    }
    return touches;
  }

  private static boolean mayBeNarrower(
      Effects.Access access, Effects effects, Function<Effects.Access, List<Touch>> allowed) {
    Selection selection = effects.selections.get(access);
    return selection != null
        && access.table().traced != null
        && access.mode() != Effects.Mode.INSERT
        && selection.columns().values().stream().anyMatch(it -> !it.has(Selection.Changed.class))
        && !Touch.areRows(allowed.apply(access));
  }
}
