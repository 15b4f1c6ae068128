/** Knows production's gateways, and accounts for each in a capture. */
@NullMarked
package reprise.postgres.capture.roster;

import org.jspecify.annotations.NullMarked;
