/** Runs a session's statements between their probes, and records them. */
@NullMarked
package reprise.postgres.gateway.record;

import org.jspecify.annotations.NullMarked;
