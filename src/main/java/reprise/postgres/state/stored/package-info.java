/** A capture in the vault: its start, its segments and its end. */
@NullMarked
package reprise.postgres.state.stored;

import org.jspecify.annotations.NullMarked;
