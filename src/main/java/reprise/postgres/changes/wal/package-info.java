/** Who wrote to production's database, as its WAL tells. */
@NullMarked
package reprise.postgres.changes.wal;

import org.jspecify.annotations.NullMarked;
