# A parallel `pg_dump` was a regression

**Found by** an independent model-run test of false regressions.

**How it showed.** `pg_export_snapshot()` failed with 25001 in a replay.

**Cause.** A read in doubt runs under a savepoint, where the server exports no snapshot.

**Fix.** A statement that may reach that function, also through a routine, is never tried under one.

**Tests.** `judging/parallel-pg-dump-is-a-regression`.
