# A failed transaction kept its lock on a sequence

Found by generated seed 90046. Its replay stopped on a lock wait, on an unchanged server: an `ALTER` of an identity waited for a transaction that had drawn a key and then failed.
`ALTER SEQUENCE`, and any other command that locks a sequence, did the same.

**Cause.** A replay runs a transaction that will fail behind a savepoint, so that it can free its locks and still try the statement again under its snapshot.
But a sequence's lock belongs to the whole transaction. Production's failure freed it, and the replay's kept it until the client's `ROLLBACK`.

**Fix.** If the transaction may have used a sequence, the replay ends it with `ROLLBACK AND CHAIN` at its failure, or at the first try that gives production's error. That costs one more Sync there.

**Wrong guess.** That production's `SET GENERATED` takes no lock on the sequence, and only the stand-in's remaking does. The test for that fix deadlocked on production, so it was dropped.

**Test.** The script `failure-frees-a-sequence`, which stopped on a lock wait before.
