# A key check shared a row with FOR UPDATE

**Found by** CI. `RandomWorkloadIT#neverGivesAFalseMismatchOnWiderSql` stopped once on an unchanged server: a `SELECT … FOR UPDATE` waited for a row lock that it had not waited for in production.

**Cause.** PostgreSQL can grant both locks. A foreign key's check follows an open update to the row's new version, and waits if that is locked `FOR UPDATE`. The updater rolls back, and another session locks the old version.
The check then takes the old version too. No order of the two lets a replay hold both. This fits [the lock timeout that was never explained](postgres-races.md#table-locks).

The first guess was one of this release's shortcuts. But the staged case gives the same message on the last release. CI's capture was not kept, so it is an inference that this was its cause.
That round has all the statements for it. Eighteen more captures of it did not stop. A denser load of just those statements, with nothing staged, stopped the last release in 2 runs of 2, and 1 of 3 with the fix. That one was not traced.

**Fix.** `DoubleGrants` finds a check and a `FOR UPDATE` of one row that ran at once, and of which both had ended before either lock was freed. Both count as races. A query that only locks runs under a savepoint, and so does `SET CONSTRAINTS`, so a timeout costs one undecidable request.
At first only the query did, and the case failed when the check came second in a replay and lost its transaction.
A deferred check at a commit already counted as a race.

**Left.** The run finishes, and is `inconclusive` until what waited is accepted. A write that times out loses its transaction, and all that then differs is undecidable.
The run still stops if the check is that of an `UPDATE`, of code or of a `DEFERRABLE INITIALLY IMMEDIATE` key, or if the locked rows are not known by their keys.
In 11 of those 18 captures a race was lost, with under 0.8% undecidable. Where we looked, a commit had timed out, and we did not trace why.

**Test.** `ordering/key-check-shares-a-locked-row`.
