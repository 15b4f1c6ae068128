package reprise.plan.format;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;

/**
 * A finished plan, the draft of one, or one that {@linkplain #growing grows}.
 *
 * @param folder its vault folder
 * @param capture the vault folder of its capture
 * @param digest SHA-256 over the plan's bytes, in hex
 * @param requests the highest request ID
 * @param criticalPath the longest chain of edges and session order, in requests. A draft has 0.
 * @param lanes those that have steps
 * @param ends each chunk's last ID, in a plan by segment. Otherwise none, and the chunks are equal.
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
    List<Integer> lanes,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Long> ends) {
  /** In place of the digest of a plan that grows. */
  public static final String GROWING = "growing";

  public Plan(
      String folder,
      String capture,
      Granularity objects,
      int chunks,
      String digest,
      long requests,
      long edges,
      long criticalPath,
      List<Integer> lanes) {
    this(folder, capture, objects, chunks, digest, requests, edges, criticalPath, lanes, List.of());
  }

  /** Whether it tells only of the chunks so far, of a capture that was still recording. */
  public boolean growing() {
    return digest.equals(GROWING);
  }

  public boolean bySegment() {
    return !ends.isEmpty();
  }

  /** How many steps can run at once, on average. A draft knows only that each lane can run one. */
  public int parallelism() {
    return growing()
        ? Step.LANES
        : (int) Math.min(lanes.size(), requests / Math.max(1, criticalPath));
  }

  /** What counts as one object. */
  public enum Granularity {
    ROW,
    TABLE,
    DATABASE
  }
}
