/** Gives steps their places, and gathers them into blocks. */
@NullMarked
package reprise.postgres.order.output;

import org.jspecify.annotations.NullMarked;
