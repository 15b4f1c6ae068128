# A slow read was replayed too late for its snapshot

**Found by** the simulation: seed 621, once stretches could end inside a block.

**How it showed.** A replay ended as inconclusive, with "snapshot too old", on a test store with production's heap.

**Cause.** A transaction's later statement was placed after the last commit that its gateway knew of when it ended. This one was answered 0.9 s after it began, behind 38 large commits.
The replay held it back until those had run. Coarser stretches had only hidden that.

**Fix.** It is placed where it began, so its snapshot is no older in a replay than it was in production. The first guess, a wrong estimate in `Stretches`, was not the cause.

**What remains.** Earlier captures keep their places. A test store with less heap than production's can lose a long transaction's snapshot: `replay/long-transaction-on-a-small-test-store`, expected to fail.

**Tests.** `SmallHeapsTest.aSlowReadIsReplayedBeforeTheWritesBesideIt`, `replay/slow-read-ends-the-replay`, and seeds 621 and 1455 in `SimulatedFaultsTest`.
