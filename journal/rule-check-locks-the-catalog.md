# A probe kept its lock on a catalog

**Found by** an independent model-run test of PostgreSQL's clients. `VACUUM FULL pg_rewrite` waited for an idle transaction, and other clients' writes waited behind it.

**Cause.** The check for new rules reads that catalog in the client's transaction, which keeps the lock. So does the check of a slow Bind's plan, with three other catalogs.

**Fix.** In a block, those probes run in a savepoint that is rolled back (`CatalogReads`).

**Left open.** Outside a block there are no savepoints, so the lock lasts as long as the statement: `proxy/long-write-locks-the-catalog`. A block of the gateway's own would
add two round trips to every such write. No function shows a table's rules without a query.

**Cost.** Three small statements for each simple write in a block, in the same round trip.

**Test.** `proxy/rule-check-locks-the-catalog`.

**Replaced.** [Simple writes now go as they are](simple-writes-go-as-they-are.md), which closes what is left open above.

## The check of a slow Bind, outside a block

That check had the same flaw, found by reading. In `proxy/slow-bind-locks-the-catalog`, `VACUUM FULL` timed out on all three catalogs.

| Option | Result |
|---|---|
| Never bind again outside a block | Each prepared read behind a `TRUNCATE` would be undecidable. |
| A Sync behind the check | It drops the first portal, which must be kept if the plan has changed. |
| A block of the gateway's own | Its `COMMIT` must wait for the client's Sync, through errors and poolers. |
| **A `DO` whose inner block fails** | Chosen, and the only one that was run. It serves inside a block too, so `CatalogReads` is gone. |

It needs `PUBLIC` to have PL/pgSQL. Otherwise a slow Bind is not repeated, as where those catalogs are closed.

That fix first broke `proxy/gateways-pause-counts-as-a-timeout`. The query was bound again while the reply to the cursor's Close was still due, so a gateway's pause counted as the statement's time. The answer now waits for that reply.
