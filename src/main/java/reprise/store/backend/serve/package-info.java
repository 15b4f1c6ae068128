/** Serves a store's clients over the wire protocol. */
@NullMarked
package reprise.store.backend.serve;

import org.jspecify.annotations.NullMarked;
