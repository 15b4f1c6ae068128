/** Installs in a test database the stand-ins, fences and guards that a replay needs. */
@NullMarked
package reprise.postgres.replay.prepare;

import org.jspecify.annotations.NullMarked;
