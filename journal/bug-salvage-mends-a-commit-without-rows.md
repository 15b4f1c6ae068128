# A salvage mended a write to nothing

**Found by** an independent model-run test under restarts of production, as a false regression.

**Cause.** A salvage on the stored part of the row changes kept a transaction that began before its end and committed after it. That commit had no rows there, which read as "it changed none".

**Fix.** Such a commit is recorded as a rollback, which is how a replay ends that transaction anyway.

**Test.** `capture/salvage-mends-a-commit-that-it-has-no-rows-of`.
