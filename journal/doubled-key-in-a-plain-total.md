# A count over a doubled key was never settled

Found by an independent model-run test of verdicts on PostgreSQL.

**How it showed.** A REPEATABLE READ transaction inserted a key that another had just deleted, and stored a count of the rows with that key. A changed price on the stored count was `inconclusive` in every run.

**Cause.** Every query that could meet both rows was taken to follow the plan. But a plan relies on a unique key only to join, group or sort, and a scan comes to every row.

**Fix.** A level that only totals one table, with aggregates that take their rows in any order, has no such doubt. Any other form keeps it.

Two wider fixes lost on paper. Letting a matching run settle the write gave a false regression once ([postgres-races.md](postgres-races.md)). Convicting where changed code is used and the write's tables end alike proves
nothing if the row was overwritten. So what follows a join over a doubled key stays undecidable.

**Cost.** None.

**Test.** `judging/known-doubled-key-is-never-settled`. `RacesIT` has the joins that must stay in doubt.
