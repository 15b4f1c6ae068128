# One bulk insert made a gap

**Found by** an independent model-run test of the store.

**How it showed.** With all recorders well, one `INSERT` of 1.6 million short values left the capture with a gap for a full buffer.

**Cause.** Each value is an array of its own until its block is encoded, so the statement outweighed the buffer's 64 MiB. Its commit came at once, and was dropped.

**Fix.** The largest batch that is being encoded does not count against the buffer. Weighing values lower was rejected, since the memory is real. So was encoding on the gateway's loop, which clients would wait for.

**Cost.** For that moment a gateway may hold two such statements, in place of one. A commit that comes while both are being encoded is still a gap, as whenever recording falls behind.

**Test.** `store/one-bulk-insert-makes-a-gap`.
