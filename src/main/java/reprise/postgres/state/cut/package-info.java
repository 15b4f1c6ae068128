/** Where a capture can be cut, and what crosses each cut. */
@NullMarked
package reprise.postgres.state.cut;

import org.jspecify.annotations.NullMarked;
