/** Seals a capture, while it records, into a chain of manifests. */
@NullMarked
package reprise.postgres.capture.chain;

import org.jspecify.annotations.NullMarked;
