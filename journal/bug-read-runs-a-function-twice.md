# A read ran a new function twice

**Found by** an independent model-run test of the gateway. A function that was made during a capture under a built-in name, such as `round`, ran twice in one read, and so did its writes.

**Cause.** A brief read ran ahead of its probes, and ran again if a commit had landed beside its Bind. That rested on a list of harmless names, which was checked once in 10 ms.

**Fix.** The shortcut is deleted, with `PlainQuery`, `PlainNames`, `QueryDuration` and `CommitRate`. Every read under READ COMMITTED waits for its probes, and only its Bind is repeated.

**Not taken.** Telling other gateways misses direct DDL. A look at the catalog in every read costs about as much as the round trip, and misses casts.

**Cost.** One more round trip and one more probe for each such read. It was not timed.

**Tests.** `proxy/overload-made-between-two-looks`, which failed before, and `proxy/read-runs-a-new-function-twice`, which the look had already fixed.
