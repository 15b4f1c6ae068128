# The final state was judged from remembered digests

**Found by** an independent model-run test of the replay's core.

**How it showed.** After a restore, the test store's memory went bad under a table that the capture does not read. The replay took the database for the base, found its final state equal, and was `consistent`.

**Cause.** Each leaf kept its digest until it was written, to make digests fast. So the check of the base and the final state read no row that had not changed since the restore.

**Fix.** The cache is deleted. Every digest reads every row.

**Cost.** A digest takes time in proportion to the rows, and no longer to the rows that changed. A sliced run takes two for each slice. It was not timed.

**Test.** `judging/final-state-trusts-old-digests`.
