/** Starts and stops a capture. */
@NullMarked
package reprise.postgres.capture;

import org.jspecify.annotations.NullMarked;
