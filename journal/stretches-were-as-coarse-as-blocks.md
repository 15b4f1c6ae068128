# A burst of writes inside one block ended a replay

**Found by** the simulation: seed 1455, the only one of 10,000 that failed. It has not been seen on real processes.

**How it showed.** A replay with no fault ended as inconclusive, with "snapshot too old". A transaction took its snapshot 19 large commits before its turn.

**Cause.** A stretch could end only where a block of row changes did. Each gateway fills a block of 1 MiB, side by side with the others, so a stretch could hold 1 MiB for each gateway, whatever the
test store's heap. Within it only the average of the writes so far held a transaction back. With the simulation's heaps of 2 MiB, one block is too much. By the same sums it takes about 8 gateways at 96 MiB.

**Fix.** `Stretches` spreads each block's size over its commits' numbers, and may end a stretch at any of them. Released captures gain too. Within one block it is still an estimate.

**Cost.** Not timed. Test stores of under 512 MiB, or captures from many gateways, have more stretches, each of which may wait for a heartbeat. A slice reads a block once for each of its stretches.

**Test.** `SmallHeapsTest.aTransactionBehindABurstInOneBlockWaitsForItsTurn`, and the seed.

**Left.** With these stretches seed 621 ends in the same way, the only one of 1 to 1,000, and it passes without them. A read waited 0.9 s for a paused shard in production, and has the position of its end.
`WriteHorizon` holds it back until then, although its transaction is open, so its snapshot is given up. Whole blocks hid that at the simulation's heaps. At real heaps it takes
7/64 of the heap written during one read, with or without this change. The fix is to let an open transaction's reads pass the horizon, as they pass `Admission`.
