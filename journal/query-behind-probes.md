# A query behind probes was confirmed and not committed

**Found by** an independent model-run test of the clients, with production on PostgreSQL 18. A simple `INSERT` got its tag, and its row was gone once the client left.

**Cause.** From PostgreSQL 18 on, an Execute with no Sync opens an implicit block, and a Query of one statement does not end it. A probe is such an Execute.
A restated query ends with a Sync, but these went to the server as they were:

- any write, once the check for new rules had found one;
- behind an unused Bind, or a Parse and an empty statement: a query that needs no probe, a write to a table whose rules return rows, a string with a nonstandard `\'`, and a fast-path call;
- any query, if the tap had left in the middle of the pipeline.

**Fix.** `proxy/Pipeline` follows whose Executes the server has answered. If they are all probes, a Sync goes ahead of such a request. A `FETCH` from the Bind's portal
is restated instead, since the Sync would drop that portal. So is `SET TRANSACTION`, which a first try let succeed where it fails directly.

`Diary.hasOnlyProbed` could not serve. It takes an empty statement for the start of a pipeline, misses the rule check's probe, and goes away with the tap.

**Cost.** One more round trip on those paths. The query runs in a later transaction than the unused Bind.

**Tests.** `proxy/query-behind-probes-is-not-committed` and `proxy/query-behind-a-bind-is-recorded`.

**Replaced.** Now [no probe begins a pipeline](no-probe-begins-a-pipeline.md).
