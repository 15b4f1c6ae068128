/** The test gateway's part in a replay: holds each request until it may run. */
@NullMarked
package reprise.replay.gate;

import org.jspecify.annotations.NullMarked;
