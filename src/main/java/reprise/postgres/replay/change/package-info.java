/**
 * Finds what was changed in a test database since its restore, and what a replay may hide of it.
 */
@NullMarked
package reprise.postgres.replay.change;

import org.jspecify.annotations.NullMarked;
