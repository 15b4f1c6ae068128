package reprise.postgres.analysis.keys;

import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.keys.KeyValues.Family;

/**
 * How a statement uses one parameter. Unless the client declares its type, the first use decides
 * that, and the others convert it. It is complete once all of the statement has been followed.
 */
public final class ParameterUses {
  private int all;
  private int alike;
  private @Nullable Family family;

  public void note() {
    all++;
  }

  /** Says that a use which was noted would give it this type. */
  public void noteType(long type) {
    for (Family each : Family.values()) {
      if (each.has(type) && (family == null || family == each)) {
        family = each;
        alike++;
      }
    }
  }

  boolean isOne() {
    return all <= 1;
  }

  /** Whether it has a type of the family, given that one use asks for that. */
  boolean agreeOn(Family asked) {
    return all <= 1 || (alike == all && family == asked);
  }
}
