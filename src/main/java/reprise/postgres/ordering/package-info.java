/** Merges the gateways' raw streams into one order, and stamps each request. */
@NullMarked
package reprise.postgres.ordering;

import org.jspecify.annotations.NullMarked;
