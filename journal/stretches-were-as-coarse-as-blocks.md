# A burst of writes inside one block ended a replay

**Found by** the simulation: seed 1455, the only one of 10,000 that failed. It has not been seen on real processes.

**How it showed.** A replay with no fault ended as inconclusive, with "snapshot too old". A transaction took its snapshot 19 large commits before its turn.

**Cause.** A stretch could end only where a block of row changes did. Each gateway fills a block of 1 MiB, side by side with the others, so a stretch could hold 1 MiB for each gateway, whatever the
test store's heap. Within it only the average of the writes so far held a transaction back. With the simulation's heaps of 2 MiB, one block is too much. By the same sums it takes about 8 gateways at 96 MiB.

**Fix.** `Stretches` spreads each block's size over its commits' numbers, and may end a stretch at any of them. Released captures gain too. Within one block it is still an estimate.

**Cost.** Not timed. Test stores of under 512 MiB, or captures from many gateways, have more stretches, each of which may wait for a heartbeat. A slice reads a block once for each of its stretches.

**Test.** `SmallHeapsTest.aTransactionBehindABurstInOneBlockWaitsForItsTurn`, and the seed.
