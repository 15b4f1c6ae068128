# A holder that left in its transaction was rolled back too early

**Found by** generated workloads. A worker skipped the row of a session that later disconnected, or was ended, with its transaction open. The replay had freed that row, so the take was undecidable.

**Cause.** No gateway sees such a rollback, so it was placed at the session's last answer.

**Fix.** A transaction that locked a row has an ID, and other sessions' snapshots show how long that ran. The rollback goes behind the last one that lists it.
The time of the Terminate would not do: the server may have ended the session before, and a replay would then wait for a lock.

**Cost.** Such a transaction stays open in a replay as long as it did in production, also for cuts.

**Tests.** `ordering/skipped-holder-leaves-in-its-transaction` and `skipped-holder-is-ended-by-the-server`.
