/** Replay and judge: runs a capture's requests on a test server, and compares the answers. */
@NullMarked
package reprise.postgres.replay;

import org.jspecify.annotations.NullMarked;
