# A failed insert kept a pooler's connection

**Found by** an independent model-run test of the gateway. Twelve idle clients held a whole pool, each after one `INSERT` with a bad literal.

**Cause.** A Parse went ahead of the Query, in one flight. When it failed, the server skipped the Query, and PgBouncer waited for ever for its ReadyForQuery.

**Fix.** Behind a pooler a Sync goes ahead of the Query, so the server refuses it and answers. That is safe only in a block that is known to be open, so the gateway's own `BEGIN` is answered first.

**Cost.** Two more round trips for a simple write outside a block, behind a pooler.

**Test.** `proxy/failed-insert-pins-a-poolers-connection`.
