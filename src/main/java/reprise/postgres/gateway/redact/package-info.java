/** Keeps passwords out of a capture. */
@NullMarked
package reprise.postgres.gateway.redact;

import org.jspecify.annotations.NullMarked;
