/** The store as a gateway sees it: snapshots, versioned rows and commits. */
@NullMarked
package reprise.store.kv;

import org.jspecify.annotations.NullMarked;
