/** Order: merges the gateways' raw streams into one order, and stamps each request. */
@NullMarked
package reprise.postgres.order;

import org.jspecify.annotations.NullMarked;
