/** Runs a plan on a test database: the coordinator, the agents and the gateways' gate. */
@NullMarked
package reprise.replay;

import org.jspecify.annotations.NullMarked;
