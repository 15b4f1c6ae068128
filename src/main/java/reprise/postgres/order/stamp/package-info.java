/** Turns ordered events into steps, each stamped with what it reads and writes. */
@NullMarked
package reprise.postgres.order.stamp;

import org.jspecify.annotations.NullMarked;
