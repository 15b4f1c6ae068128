# A workload that crashed the test server was consistent

**Found by** an independent model-run test of resuming. A generic plan crashed the server four times in one run.

**Cause.** Losses were counted by request. After a cut the session is new, so another request crashed each time, and the verdict never looked at losses.

**Fix.** The lost database's unlogged marker shows a crash. If the postmaster is older than the attempt, one of its processes crashed, and the run gets a remark.
Counting every crash was rejected, since a loss of power would then cost the verdict.

**Cost.** A process that is killed from outside, as for lack of memory, gives `inconclusive`. Sliced runs do not have this check.

**Tests.** `slices/crashing-server-is-consistent`.
