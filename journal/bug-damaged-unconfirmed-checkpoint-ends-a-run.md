# A damaged checkpoint that was never confirmed ended a run

**Found by** an independent model-run test of the store and the recorders.

**How it showed.** A killed command's last checkpoint had reached one recorder, where a byte then flipped. Every `--resume` was refused with "no good copy is left".

**Cause.** Readers took the last key that any recorder lists. The other two had heard of the blob, and answered as if their own copies were damaged.

**Fix.** A recorder tells a copy that went bad from one that it never had. A last checkpoint, ledger, list or timings that only one recorder ever had is passed over, as if that recorder had not been asked.
One that was damaged on two is still a refusal: gates have dropped results on the strength of it, so its parent would not do.

**Limit.** A confirmed checkpoint looks the same if it had two copies, one is damaged and the other's disk is wiped. Two bad disks could already lose one with no sign.

**Cost.** One more short read for each such key.

**Tests.** `store/damaged-unconfirmed-checkpoint-ends-a-run`, `RunsTest.aDamagedLastCheckpointCountsOnlyIfTwoRecordersHadIt`.
