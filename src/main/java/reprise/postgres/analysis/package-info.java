/** Finds what a statement reads and writes, and what about it is nondeterministic. */
@NullMarked
package reprise.postgres.analysis;

import org.jspecify.annotations.NullMarked;
