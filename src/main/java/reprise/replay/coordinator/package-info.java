/** Drives a run: hands out lanes, saves progress and recovers from losses. */
@NullMarked
package reprise.replay.coordinator;

import org.jspecify.annotations.NullMarked;
