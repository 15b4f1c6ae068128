/** SQL as text: PostgreSQL's tokens, and statements with their literals taken out. */
@NullMarked
package reprise.sqltext;

import org.jspecify.annotations.NullMarked;
