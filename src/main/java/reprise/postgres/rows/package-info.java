/** Production's row changes: recorded by logical decoding, and read back by transaction. */
@NullMarked
package reprise.postgres.rows;

import org.jspecify.annotations.NullMarked;
