/** Unmodified PostgreSQL as a back end. */
@NullMarked
package reprise.postgres;

import org.jspecify.annotations.NullMarked;
