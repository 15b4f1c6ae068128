/** Reads the gateways' sealed raw streams for the ordering pass. */
@NullMarked
package reprise.postgres.capture.stream;

import org.jspecify.annotations.NullMarked;
