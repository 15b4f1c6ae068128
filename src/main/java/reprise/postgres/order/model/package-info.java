/** The sessions, transactions, statements and steps that are being put in order. */
@NullMarked
package reprise.postgres.order.model;

import org.jspecify.annotations.NullMarked;
