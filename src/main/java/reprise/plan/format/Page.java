package reprise.plan.format;

/**
 * A stretch of one lane's steps that decodes on its own. Agents pass it to gateways as it is.
 *
 * @param number grows along the lane, maybe with holes
 * @param last true for the lane's last page
 */
public record Page(long number, boolean last, byte[] bytes) {
  public static final int MAX_STEPS = 1024;
}
