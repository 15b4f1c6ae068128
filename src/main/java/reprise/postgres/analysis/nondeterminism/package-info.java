/** Finds the results and the written values that a replay may not reproduce. */
@NullMarked
package reprise.postgres.analysis.nondeterminism;

import org.jspecify.annotations.NullMarked;
