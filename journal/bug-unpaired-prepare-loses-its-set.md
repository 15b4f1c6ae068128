# A prepared transaction lost its `SET`

**Found by** an independent model-run test of two-phase commit, as a false regression in a later read.

**Cause.** A first phase with no recorded second was replayed as `ROLLBACK`. That undoes a `SET`, which `PREPARE TRANSACTION` keeps.

**Fix.** If such a transaction may change its session, a replay prepares it and at once rolls it back. The others are still only rolled back, since a first phase runs deferred checks, which may wait.

**Test.** `events/unpaired-prepare-loses-its-set`.
