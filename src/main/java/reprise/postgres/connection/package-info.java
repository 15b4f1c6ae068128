/** Connections to a PostgreSQL server. */
@NullMarked
package reprise.postgres.connection;

import org.jspecify.annotations.NullMarked;
