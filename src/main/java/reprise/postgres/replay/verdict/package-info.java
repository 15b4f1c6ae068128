/** Ends a run, and gathers what its final state adds to the verdict. */
@NullMarked
package reprise.postgres.replay.verdict;

import org.jspecify.annotations.NullMarked;
