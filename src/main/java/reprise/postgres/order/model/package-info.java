/** The facts of sessions, transactions and statements, and what the stamper has learnt of each. */
@NullMarked
package reprise.postgres.order.model;

import org.jspecify.annotations.NullMarked;
