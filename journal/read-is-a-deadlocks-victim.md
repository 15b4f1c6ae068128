# A start or a stop failed if the server broke a deadlock first

**Found by** CI, as a rare failure of `GivingWayIT` on a busy machine.

**Cause.** A read that holds one table and waits for another can form a cycle with a migration. The guard ends the read, and the read is repeated. If the server's own check came
first, it failed the read with 40P01, which `SnapshotReader` took for a real error.

**Fix.** Such a read is repeated too. `pg_dump` prints no SQLSTATE, so its error is known by the lock mode in the detail, which no translation changes.

**Test.** `ordering/read-is-a-deadlocks-victim`, which pauses the guard.
