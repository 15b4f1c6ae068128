/** The store as a back end: client sessions, stamping, capture and replay. */
@NullMarked
package reprise.store.backend;

import org.jspecify.annotations.NullMarked;
