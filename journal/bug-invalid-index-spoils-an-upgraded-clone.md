# An invalid unique index refused an upgraded clone

**Found by** an independent model-run test of the operator's tools.

**How it showed.** With the remains of a failed `CREATE UNIQUE INDEX CONCURRENTLY` on production, an untouched clone was refused after `pg_upgrade`: "someone has changed the schema".

**Cause.** `pg_upgrade` drops invalid indexes. The outline allowed for that, and the comparison of expressions did not.

**Fix.** That comparison now only demands that each of the clone's unique indexes is production's. The outline still finds a lost valid one.

**Test.** `clones/upgraded-clone-keeps-its-expressions`.
