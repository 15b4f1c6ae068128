/** Stamps live transactions, and records them. */
@NullMarked
package reprise.store.backend.record;

import org.jspecify.annotations.NullMarked;
