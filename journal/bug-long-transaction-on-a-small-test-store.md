# A long transaction's last read lost its snapshot in a replay

**Found by** the simulation, and then shown on real processes. It was a known issue.

**How it showed.** A replay on a test store with little heap ended as `inconclusive`, with "snapshot too old".

**Cause.** `WriteHorizon` held a read back until the writes before its position had run, though its transaction had its snapshot.

**Fix.** A gate now hears that horizon apart from the others, and lets the reads of a transaction that has begun pass it.
Seed 8061, whose cause was unknown, had this one: it passes, and fails again with only that rule taken out.

**Left.** A transaction that writes at its end must keep its snapshot until its commit's turn. A read also waits for its time in a paced run, and behind another session's step in its lane.
Those still need as much heap as production had: `replay/late-write-of-a-long-transaction-on-a-small-test-store` is open.

**Tests.** `replay/long-transaction-on-a-small-test-store`, and the seed in `SimulatedFaultsTest`.
