/** Narrows a footprint to the rows that production's row changes show. */
@NullMarked
package reprise.postgres.analysis.actual;

import org.jspecify.annotations.NullMarked;
