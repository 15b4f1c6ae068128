/** Replays captured requests on a test store. */
@NullMarked
package reprise.store.backend.replay;

import org.jspecify.annotations.NullMarked;
