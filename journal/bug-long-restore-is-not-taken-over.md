# No node took a long restore of the store over

**Found by** a model's reading of the code, beside the fix to a waking node's restore.

**How it showed.** In a simulation, a restore failed as unreachable if its node was lost more than 30 s after it began.

**Cause.** The 30 s of patience for finding a node counted from the restore's start.

**Fix.** Patience begins anew after a try that made progress, three times at most.

**Test.** `RemoteWorkerTest`.
