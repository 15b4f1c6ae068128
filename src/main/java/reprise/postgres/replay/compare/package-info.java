/** Compares one step's answer with production's. */
@NullMarked
package reprise.postgres.replay.compare;

import org.jspecify.annotations.NullMarked;
