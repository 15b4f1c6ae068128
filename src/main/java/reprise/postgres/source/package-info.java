/** Starts and stops a capture. */
@NullMarked
package reprise.postgres.source;

import org.jspecify.annotations.NullMarked;
