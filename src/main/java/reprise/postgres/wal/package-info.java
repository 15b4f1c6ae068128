/** Who wrote to production's database, as its write-ahead log tells. */
@NullMarked
package reprise.postgres.wal;

import org.jspecify.annotations.NullMarked;
