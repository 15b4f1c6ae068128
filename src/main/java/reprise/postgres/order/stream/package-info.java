/** Feeds the gateways' raw streams to the ordering pass. */
@NullMarked
package reprise.postgres.order.stream;

import org.jspecify.annotations.NullMarked;
