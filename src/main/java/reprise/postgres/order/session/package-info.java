/** Assembles each session's raw records into transactions, and follows its state. */
@NullMarked
package reprise.postgres.order.session;

import org.jspecify.annotations.NullMarked;
