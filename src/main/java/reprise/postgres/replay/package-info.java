/** Runs a capture's requests on a test server. */
@NullMarked
package reprise.postgres.replay;

import org.jspecify.annotations.NullMarked;
