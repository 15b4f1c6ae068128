/** The messages between a replay's coordinator, agents and gateways. */
@NullMarked
package reprise.replay.protocol;

import org.jspecify.annotations.NullMarked;
