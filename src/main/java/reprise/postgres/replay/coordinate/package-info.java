/** The test server as the coordinator sees it, for a whole run or in slices. */
@NullMarked
package reprise.postgres.replay.coordinate;

import org.jspecify.annotations.NullMarked;
