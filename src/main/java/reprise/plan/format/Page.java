package reprise.plan.format;

/**
 * A stretch of one lane's steps that decodes on its own. Agents pass it to gateways as it is.
 *
 * @param number grows along the lane, maybe with holes
 * @param last true for the lane's last page
 */
public record Page(long number, boolean last, byte[] bytes) {
  public static final int MAX_STEPS = 1024;

  /** A page that weighs more is large. */
  public static final long USUAL_WEIGHT = 64 << 10;

  /** About the heap that it takes. Large requests count twice more: inflated, and as steps. */
  public long weight() {
    return bytes.length + 2 * StepCursor.unusualBytes(bytes);
  }
}
