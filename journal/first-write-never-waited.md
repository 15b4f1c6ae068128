# A replayed transaction's first write never waited

Found by an independent model-run test of the replay's core. 300 uploads of 1 MB, each rolled back, ran at once and ended the run with "out of memory".

**Cause.** A write that reads nothing asked for room for 0 bytes, so a transaction that held nothing yet counted as small.

**Fix.** It counts its rows at the size that the table's rows lately had. Production's gateways do not wait for this.

**Cost.** Small writes to a table with large rows wait too, while a replay is over its share of the heap.

**Test.** `replay/undone-uploads-run-at-once`.

The same test found `store-sql/large-row-fails-a-small-read` and `replay/narrow-rows-end-the-replay`.
