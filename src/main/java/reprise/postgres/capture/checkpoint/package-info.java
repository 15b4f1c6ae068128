/** Saves the orderer's objects as they are, and makes them again. */
@NullMarked
package reprise.postgres.capture.checkpoint;

import org.jspecify.annotations.NullMarked;
