# A stable function waited for a migration

**Found by** an independent model-run test of the ordering. A run stopped on a lock wait.

**Cause.** A query with a known snapshot was never moved behind a commit. That holds for the locks of its Bind, but a routine takes its own as it runs.

**Fix.** Such a query is bound where it began, and runs where it ended. So it sees the rows from before the migration, as it did, and is exact.

**Not chosen.** Only moving it, which gives it a later snapshot and so needs a doubt.

**Tests.** `ordering/stable-function-waits-for-ddl` and `ordering/stable-function-keeps-its-snapshot`.
