/** Copies a database's starting state, and digests its rows. */
@NullMarked
package reprise.postgres.base;

import org.jspecify.annotations.NullMarked;
