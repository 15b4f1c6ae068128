/** Gives expressions their types as PostgreSQL does, and compiles them to closures. */
@NullMarked
package reprise.store.sql.expr;

import org.jspecify.annotations.NullMarked;
