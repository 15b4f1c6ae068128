# A waiter for a moved row is a regression

Found by an independent model-run test of recording and replay.

**How it shows.** Under `READ COMMITTED`, a statement by key waits for a transaction that moves its row to another partition, and gets 40001. The replay finds no row, and reports a regression on an unchanged server.

**Cause.** `Action.lostOneRow` takes any 40001 on one row for a lost snapshot, whatever the isolation level. So `Stamper.endTries` adds no `Doubt.RACED`.

**Fix.** The server's own 40001 outside a one-snapshot transaction depends on timing, as SERIALIZABLE's does. A replay forces it, and counts it as interrupted.

**Test.** `src/test/cases/ordering/waiter-for-a-moved-row-is-a-regression.sh`.
