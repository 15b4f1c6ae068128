# A value from before a sequence's restart proved a false run of draws

**Found by** an independent model-run test of the fixes to PostgreSQL's gateway. Two loads behind `TRUNCATE … RESTART IDENTITY` were a regression on an unchanged server.

**Cause.** The last value that a gateway has seen is a lower bound only until the sequence is set back.

**Fix.** A statement that may set one back makes its gateway forget all bounds, as it begins and as it ends. The others hear of that with the draws. A draw that spans such a moment neither uses a bound nor gives one.

**Left open.** A `setval` that passes no gateway is [seen only in part](direct-setval-proves-a-false-run.md). Another gateway's news is up to 5 ms late. In both cases, row changes or `RETURNING` refute a false run.

**Cost.** The first statement after that which draws several values may lack its proof. Its values then come from row changes, `RETURNING` or the surviving rows, or are in doubt.

**Tests.** `ordering/restarted-sequence-proves-a-false-run`, `PositionsTest`.
