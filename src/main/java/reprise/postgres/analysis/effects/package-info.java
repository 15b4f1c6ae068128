/** What a statement may do, whatever its arguments. */
@NullMarked
package reprise.postgres.analysis.effects;

import org.jspecify.annotations.NullMarked;
