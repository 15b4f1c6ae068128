/** Tables as stored: their definitions, their keys and rows, and a transaction's view of them. */
@NullMarked
package reprise.store.sql.table;

import org.jspecify.annotations.NullMarked;
