/**
 * Parse trees of PostgreSQL's SQL and PL/pgSQL. {@link reprise.postgres.syntax.Parser} is the way
 * in. No other package sees the grammar library's own trees.
 */
@NullMarked
package reprise.postgres.sql.parse;

import org.jspecify.annotations.NullMarked;
