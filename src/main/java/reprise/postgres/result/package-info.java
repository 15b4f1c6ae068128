/** Digests a statement's replies, alike in production and in a replay. */
@NullMarked
package reprise.postgres.result;

import org.jspecify.annotations.NullMarked;
