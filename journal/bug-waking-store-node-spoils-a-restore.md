# A store node that woke from a pause spoilt a restore

**Found by** an independent model-run test of the store.

**How it showed.** One node of the test store stood still for over 5 s just as it got the restore. The replay was then refused: "does not hold the base".

**Cause.** The next node took the restore over, and the first still had its task. Awake, it emptied the store again. Only a run that had begun fenced it.

**Fix.** Each try has a rank: the store's timestamp as its restore began, then its number. The ledger keeps the rank of the last reset, and turns down resets and loads of a lower one.
The rank takes the place of the request's random ID, which makes the store's log version 5. A fresh timestamp for each try would not do: it is the same if the first try wrote nothing.

**Cost.** A second try at moving on to a later cut starts from an empty store, since only a reset fences.

**Tests.** `store/waking-store-node-spoils-a-restore`, `MemoryStoreTest.onlyTheLatestTryAtARestoreChangesTheStore`, `store/logs-of-version-four-open`.
