/** Reads and rewrites SQL text, without a catalog. */
@NullMarked
package reprise.postgres.sql;

import org.jspecify.annotations.NullMarked;
