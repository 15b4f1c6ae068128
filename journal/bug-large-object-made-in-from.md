# A large object that was made in `FROM` kept a run inconclusive

**Found by** an independent model-run test of false regressions.

**How it showed.** `SELECT * FROM lo_create(…)` got another OID, even with all statements accepted.

**Cause.** Only `SELECT f(…)` counted as a lone call, whose result is the OID.

**Fix.** Both forms count.

**Tests.** `events/large-object-made-in-from-never-passes`.
