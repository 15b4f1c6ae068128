# A commit that a held cursor failed

Found by an independent model-run test of verdicts on PostgreSQL.

**How it showed.** The query of a cursor `WITH HOLD` failed at the `COMMIT`. The replay's did not, which gave `regressions` on an unchanged server.

**Cause.** A failed commit is repeated as a check of the deferred constraints and a rollback, so that it never commits. That ran no cursor.

**Fix.** The check is followed by moving each such cursor of the transaction to its end. The error is compared as usual.

**Cost.** One more statement for each such failed commit.

**Tests.** `replay/commit-failed-by-a-held-cursor`.
