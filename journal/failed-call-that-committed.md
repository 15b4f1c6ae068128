# A procedure committed and then failed, with no gap

**Found by** an independent model-run check of clients' records on PostgreSQL. The commit was applied as rows and the call was run too, which gave
a regression on an unchanged server.

**Cause.** Only the probe behind a call notices a commit, and the server skips it after an error.

**Fix.** A call that can commit, and fails while it runs outside a block, makes a gap. Judging by stray commits was dropped: a commit of nothing
leaves none, and still fails the replayed call.

**Cost.** Such a call makes a gap even if it failed before its first `COMMIT`.

**Test.** `ordering/failed-procedure-that-committed`.
