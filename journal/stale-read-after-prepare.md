# A read after a prepare missed a confirmed commit

Found by an independent model-run test of the store's SQL.

**How it showed.** asyncpg ends a prepare with Flush and no Sync. The session's next statement, a second later, missed a commit that had been
confirmed in between, and an update got 40001 with nobody beside it. If a capture started in between, the whole next transaction was missing from a complete capture.

**Cause.** A Parse needs the catalog, so it took the transaction's snapshot, and kept it until Sync.

**Fix.** Outside a block, `OpenTransaction.describe` lets go of a snapshot that it took itself. It keeps it after a failure, since a failed Parse is a request and needs a place in the order.

The first try let go inside `BEGIN` too. `StampsTest` showed that wrong: there a Parse takes the snapshot, as under REPEATABLE READ on PostgreSQL.

Keeping the snapshot when the Execute has already arrived would save the cost, and was not built: it is a second path, and the plain one is right.

**Cost.** One more round trip to the sequencer for a Parse outside a block. Statements that stay prepared pay once. Not timed.

**Tests.** `store-sql/prepare-makes-a-later-read-stale`, `prepare-keeps-a-request-out-of-a-capture` and `cursors-and-prepares-replay`, in `src/test/cases`.
