/** A log replicated on three nodes: Raft, changed so that no node trusts its disk after a start. */
@NullMarked
package reprise.store.consensus;

import org.jspecify.annotations.NullMarked;
