# A held cursor over a new function wrote twice

**Found by** an independent model-run test of the gateway's fixes.

**How it showed.** A cursor `WITH HOLD` ran a writing function that was made during the capture. The replay wrote 40 rows for production's 20.

**Cause.** Such a cursor runs as its transaction commits, too late for a probe to learn the transaction's ID. The first fix gave it one only if the cursor named a volatile routine from before the start.

**Fix.** Every held cursor gives its transaction an ID, and that list is deleted.

**Cost.** One transaction ID and commit record for each.

**Test.** `proxy/held-cursor-over-a-new-function-writes-twice`.
