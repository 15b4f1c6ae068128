/** Drives the ordering pass, which merges all sessions' transactions. */
@NullMarked
package reprise.postgres.order.merge;

import org.jspecify.annotations.NullMarked;
