# Adopt fails behind a prepared transaction

Found by an independent model-run test of physical clones.

**How it shows.** The top-up timed out on the locks of a transaction that was prepared at the recovery point.

**Cause.** A recovery keeps such transactions.

**Fix.** They are rolled back once the clone is verified. The row changes have those that production committed.

The case as found relied on chance for a transaction to be prepared at the printed point. The test recovers to the first position after it at which one was.

**Tests.** None in the suite yet. A case passed seven times, and missed its set-up once, so that must be made certain first.
