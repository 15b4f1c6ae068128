/** Runs each captured session's steps on its own connection. */
@NullMarked
package reprise.postgres.replay.execute;

import org.jspecify.annotations.NullMarked;
