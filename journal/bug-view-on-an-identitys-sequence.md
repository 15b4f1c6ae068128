# A view on an identity's sequence ended a replay

Found by an independent model-run test of the stand-ins.

**How it showed.** Preparing the test database failed with "cannot drop sequence".

**Cause.** An identity's sequence is made anew, and only the defaults that depended on it were set aside.

**Fix.** A view selects nulls for that moment. A materialized view, a rule or a `BEGIN ATOMIC` routine on that sequence still ends the replay with that error.

Following its lead on `ROW_COUNT`, a reading found that `CREATE TABLE … AS SELECT … ('x' LIKE …)` passed for a copy, so that the call behind it would reset `ROW_COUNT`. A table from a query is no copy now.

**Tests.** The scripts `stand-ins-under-views` and `stand-ins-keep-a-row-count`.
