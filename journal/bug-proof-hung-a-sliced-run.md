# A regression hung a sliced run

**Found by** an independent model-run test of resuming. Sixteen slices with mismatches never ended, in a command with eight workers.

**Cause.** One slice held a monitor while it waited for a restore on the workers' pool. The others blocked on it, until they had all its threads.

**Fix.** They wait for a future, for which the pool starts other threads.

**Cost.** None.

**Tests.** `slices/regression-hangs-a-sliced-run`.
