package reprise.store.kv;

/**
 * How far a replay may run.
 *
 * @param saved the results up to this position are saved, so those of repeats are not looked at
 * @param limit no later request may open a snapshot or commit yet
 */
public record ReplayAllowance(long saved, long limit) {
  public static final ReplayAllowance NONE = new ReplayAllowance(0, 0);
  public static final ReplayAllowance ALL = new ReplayAllowance(0, Long.MAX_VALUE);
}
