/** What can be told from a statement's tokens alone. */
@NullMarked
package reprise.postgres.sql.text;

import org.jspecify.annotations.NullMarked;
