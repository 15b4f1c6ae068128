/** Knows a test server's databases, and compares their contents with production's. */
@NullMarked
package reprise.postgres.replay.database;

import org.jspecify.annotations.NullMarked;
