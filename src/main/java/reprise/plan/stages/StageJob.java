package reprise.plan.stages;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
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
 * @param earlierLayout true to repair a plan from before version 3, whose pages end elsewhere
 */
public record StageJob(
    String capture,
    String folder,
    Chunks chunks,
    int parts,
    Plan.Granularity objects,
    boolean imported,
    @JsonSetter(nulls = Nulls.AS_EMPTY) boolean earlierLayout) {
  /** The first lane of a part of the sessions, and the first group of a part of the objects. */
  int firstOfPart(int part) {
    return part * Step.LANES / parts;
  }
}
