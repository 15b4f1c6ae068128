/** Decides which requests may differ in a replay, and which rows they taint. */
@NullMarked
package reprise.postgres.order.doubt;

import org.jspecify.annotations.NullMarked;
