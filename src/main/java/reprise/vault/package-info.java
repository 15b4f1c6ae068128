/** The recorders: a replicated store of immutable blobs for captures, plans and runs. */
@NullMarked
package reprise.vault;

import org.jspecify.annotations.NullMarked;
