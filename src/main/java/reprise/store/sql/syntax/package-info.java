/** The syntax trees of the store's SQL, and their parser. */
@NullMarked
package reprise.store.sql.syntax;

import org.jspecify.annotations.NullMarked;
