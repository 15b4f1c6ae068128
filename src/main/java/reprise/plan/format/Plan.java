package reprise.plan.format;

import java.util.List;

/**
 * A finished plan, or the draft of one.
 *
 * @param folder its vault folder
 * @param capture the vault folder of its capture
 * @param digest SHA-256 over the plan's bytes, in hex
 * @param requests the highest request ID
 * @param criticalPath the longest chain of edges and session order, in requests. A draft has 0.
 * @param lanes those that have steps
 */
public record Plan(
    String folder,
    String capture,
    Granularity objects,
    int chunks,
    String digest,
    long requests,
    long edges,
    long criticalPath,
    List<Integer> lanes) {

  /** How many steps can run at once, on average. A draft knows only that each lane can run one. */
  public int parallelism() {
    return (int) Math.min(lanes.size(), requests / Math.max(1, criticalPath));
  }

  /** What counts as one object. */
  public enum Granularity {
    ROW,
    TABLE,
    DATABASE
  }
}
