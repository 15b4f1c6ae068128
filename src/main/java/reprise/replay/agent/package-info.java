/** Feeds lanes to the test gateways and judges their results. */
@NullMarked
package reprise.replay.agent;

import org.jspecify.annotations.NullMarked;
