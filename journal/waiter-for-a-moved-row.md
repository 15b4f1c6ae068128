# A waiter for a moved row is a regression

Found by an independent model-run test of recording and replay.

**How it shows.** Under `READ COMMITTED`, a statement by key waits for a transaction that moves its row to another partition, and gets 40001. The replay finds no row, and reports a regression on an unchanged server.

**Cause.** `Action.lostOneRow` takes any 40001 on one row for a lost snapshot, whatever the isolation level. So `Stamper.endTries` adds no `Doubt.RACED`.

**Test.** `src/test/cases/pg-record/waiter-for-a-moved-row-is-a-regression.sh`.
