# A query committed its client's open pipeline

**Found by** an independent model-run test of the clients, with production on PostgreSQL 18. A client sent an Execute and a Query with no Sync between.
Directly both stayed open, and a `ROLLBACK` undid them. Through a recording gateway both were committed.

**Cause.** A restated query ends with a Sync of the gateway's own, which ends [the implicit block](query-behind-probes.md) that the client's Execute had opened.

**Fix.** The tap leaves that session before the query goes, and the capture gets a gap. Passing only that one query untouched would not do: the block
outlasts it, and the next query's Sync would end it. A query that ends the block by itself, or makes it a real one, is recorded as before.

**Cost.** A client that does this cannot be captured on PostgreSQL 18.

**Test.** `proxy/query-behind-an-execute-ends-its-block`.
