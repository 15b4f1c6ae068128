/** The store's nodes: a replicated sequencer, shards, and their client. */
@NullMarked
package reprise.store.cluster;

import org.jspecify.annotations.NullMarked;
