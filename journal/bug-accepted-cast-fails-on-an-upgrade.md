# An accepted statement hid a cast that fails on a new version

**Found by** an independent model-run test of the fixes to verdicts.

**How it showed.** A read was accepted on 15 for its clock. On 18 its cast to an interval failed with 22007, and the run was `consistent`.

**Cause.** An upgrade counted against a new error only if it reached the statement, and `SteadySql` takes casts for the same on all versions.

**Fix.** Any upgrade counts against a new or lost error. That list still decides for other differences.

**Test.** `judging/accepted-statement-hides-a-cast-that-fails-on-18`.
