package reprise.plan.stages;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import org.jspecify.annotations.Nullable;
import reprise.plan.format.Chunks;
import reprise.plan.format.Plan;
import reprise.plan.format.Step;

/**
 * What all tasks of one plan share.
 *
 * @param capture the capture's vault folder
 * @param folder the plan's vault folder
 * @param parts how many tasks merge seams by object, and how many by session
 * @param imported true for stamps that are taken as given, with no transactions to check
 * @param earlierLayout true to repair a plan from before version 3, whose pages end elsewhere, or
 *     one by segment from before version 6, which is not {@linkplain #isLean lean}
 * @param alone in a plan by segment, the number of the one chunk that this job lays out. That is
 *     the last of {@code chunks}, and one before it is only its {@linkplain #isContext context}.
 */
public record StageJob(
    String capture,
    String folder,
    Chunks chunks,
    int parts,
    Plan.Granularity objects,
    boolean imported,
    @JsonSetter(nulls = Nulls.AS_EMPTY) boolean earlierLayout,
    @Nullable Integer alone) {
  public StageJob(
      String capture,
      String folder,
      Chunks chunks,
      int parts,
      Plan.Granularity objects,
      boolean imported,
      boolean earlierLayout) {
    this(capture, folder, chunks, parts, objects, imported, earlierLayout, null);
  }

  boolean bySegment() {
    return alone != null;
  }

  /** Whether it spends time to store fewer bytes, as the plan of a long capture must. */
  boolean isLean() {
    return bySegment() && !earlierLayout;
  }

  /**
   * Whether the chunk has been planned by another job, and only gives sources to this one's edges.
   */
  boolean isContext(int chunk) {
    return bySegment() && chunk < chunks.count() - 1;
  }

  /** No edge leads to a lower position. */
  long firstTarget() {
    return bySegment() ? chunks.first(chunks.count() - 1) : 0;
  }

  int numberInPlan(int chunk) {
    return alone == null ? chunk : alone;
  }

  /** The first lane of a part of the sessions, and the first group of a part of the objects. */
  int firstOfPart(int part) {
    return part * Step.LANES / parts;
  }
}
