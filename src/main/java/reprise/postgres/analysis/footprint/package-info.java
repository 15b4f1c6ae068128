/** What one execution of a statement may have touched, given its arguments. */
@NullMarked
package reprise.postgres.analysis.footprint;

import org.jspecify.annotations.NullMarked;
