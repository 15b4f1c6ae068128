/**
 * Runs the stages on a cluster, through any faults. {@link Planning} hands out the tasks and
 * publishes the plan, and each {@link Planner} runs its share.
 */
@NullMarked
package reprise.plan.build;

import org.jspecify.annotations.NullMarked;
