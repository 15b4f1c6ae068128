/** Connections to a PostgreSQL server. */
@NullMarked
package reprise.postgres.server;

import org.jspecify.annotations.NullMarked;
