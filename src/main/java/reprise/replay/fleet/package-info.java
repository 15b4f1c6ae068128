/** Replays a capture's slices on all the test databases at once, as one run. */
@NullMarked
package reprise.replay.fleet;

import org.jspecify.annotations.NullMarked;
