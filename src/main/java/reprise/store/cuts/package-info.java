/** Works out the state at a cut of a capture, and loads it into a test store. */
@NullMarked
package reprise.store.cuts;

import org.jspecify.annotations.NullMarked;
