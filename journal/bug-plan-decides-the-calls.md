# A function that writes in a join's filter, and paired sets, were regressions

**Found by** an independent model-run test of false regressions.

**How it showed.** An access log had more rows under another join. `ROWS FROM` paired a function's rows with other numbers.

**Cause.** A writing function was doubted only under a `LIMIT`, and a function's open order only under `WITH ORDINALITY`.

**Fix.** A writing function in a condition is exact only in one whole scan of one table, and never in a policy. Any set in no fixed order that is paired with another is in doubt.

**Tests.** `DoubtRulesIT`, and the scripts `rows-named-twice` and `rows-meet-one-row`.
