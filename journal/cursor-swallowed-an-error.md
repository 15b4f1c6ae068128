# A cursor swallowed an error, and its transaction's write was lost

Found by an independent model-run test of the store. A transaction inserted a row, fetched five rows of a cursor over a long list of keys, and committed. No call failed, and only the `COMMIT`'s tag said `ROLLBACK`.

**Cause.** The statement first told its sink that it would wait, which answers the fetch, and then reserved memory for the rows that wait. That 53200 aborted the transaction when no message was left to carry it.

**Fix.** It asks whether it will have to wait, reserves, and only then waits. Nothing else runs in a suspended statement, so nothing else can fail there.

**Cost.** None.

**Test.** `store-sql/cursor-swallows-an-error-and-loses-a-write`.
