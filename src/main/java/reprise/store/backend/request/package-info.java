/** Runs a request and digests its outcome, alike in production and in a replay. */
@NullMarked
package reprise.store.backend.request;

import org.jspecify.annotations.NullMarked;
