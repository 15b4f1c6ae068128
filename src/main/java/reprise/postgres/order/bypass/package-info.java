/** Finds the transactions that no gateway recorded, and what they can have reached. */
@NullMarked
package reprise.postgres.order.bypass;

import org.jspecify.annotations.NullMarked;
