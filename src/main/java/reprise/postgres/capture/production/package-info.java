/** Reads production under one snapshot, and gives way to its clients. */
@NullMarked
package reprise.postgres.capture.production;

import org.jspecify.annotations.NullMarked;
