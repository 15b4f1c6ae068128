/** Production's row changes: recorded by logical decoding, and read back by transaction. */
@NullMarked
package reprise.postgres.changes.logical;

import org.jspecify.annotations.NullMarked;
