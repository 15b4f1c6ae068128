/** Gathers settled steps into blocks, and indexes them for cuts. */
@NullMarked
package reprise.postgres.order.output;

import org.jspecify.annotations.NullMarked;
