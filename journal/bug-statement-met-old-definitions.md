# A statement met old definitions

**Found by** an independent model-run test of the ordering. Deploys under load gave false regressions: a replaced function, a `REVOKE`, and two sessions that made one partition.

**Cause.** A session hears of new code or rights only as it begins a transaction or takes a new lock. Only reads that overlapped a replacement were in doubt. Any definition counted as a lock that running writes had waited for, so they were moved behind it. A race did not excuse 42P07.

**Fix.** A change of routines or rights keeps no statement waiting, so one that was running stays ahead of it. `OldDefinitions` doubts a statement that reaches the changed object, in a transaction that was open beside the change, and an error about definitions beside any schema change. Row changes mend such a write.

**Left.** No gateway dates the end of a commit that has no `COMMIT`. With no snapshot to date it either, it is taken to last at most 0.1 s.

**Cost.** Without row changes, such a write taints what it wrote.

**Tests.** `ordering/function-replaced-after-a-begin-is-a-regression`, `running-write-is-moved-past-a-deploy`, `two-sessions-make-one-partition-is-a-regression` and `deploys-beside-open-transactions`.
