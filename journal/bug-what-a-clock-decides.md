# What followed from a late clock was a mismatch

**Found by** an independent model-run test of false regressions.

**How it showed.** A routine refused an expired hold in a replay. Its error was excused, but its `COMMIT` was a mismatch. So were `lastval()` after an insert that a clock had decided, and a query after a `SET ROLE` that one had.

**Cause.** A clock was taken to alter only the values that a statement stores. A setting in doubt reached only the statements that read it by name.

**Fix.** `Consequences` follows made-up values to the conditions that guard a `RAISE`, to checks, policies and keys, to draws and to settings. A write that they may get refused puts its transaction in doubt. One that computes on them runs under a savepoint, so that its transaction goes on. `UnsureSettings` puts a session in doubt until it sets that role or zone again, also after a committing `CALL`.

**Rejected.** Doubting all code with a clock and a `RAISE`. That is every audit trigger, and would taint the audited tables.

**Cost.** Without row changes, a write that computes on a made-up value takes a subtransaction in a replay.

**Tests.** `DoubtRulesIT`, `judging/late-clock-fails-a-commit`, `judging/late-clock-fails-a-locking-query`, `events/committing-call-leaves-a-time-zone`, and the scripts `late-clock` and `late-clock-unfit`.
