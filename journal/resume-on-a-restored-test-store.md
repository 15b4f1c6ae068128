# A resume on a restored test store gives false regressions

**Found by** an independent model-run test of the operator's tools.

**How it shows.** The test store's folders are backed up while a run is stopped, and put back after the run has gone further. `--resume` skips the commits in between, and ends as `regressions`.

**Cause.** `beginAttempt` in `Ledger` checks only the run's name. `Starter` then goes on from a checkpoint that the store never reached.

**Fix.** No mark moves until the store has confirmed that its answers are durable. That confirmation now carries the store's timestamp, which the checkpoint keeps. A later attempt names it,
and a store that is not that far refuses, so a resume starts over. The timestamp is durable, so a failover never causes this refusal. A store also refuses to end a run in an attempt that it has not seen.

**Tried first.** Comparing the attempts' numbers. That mended the case, since stopping the store ends its attempt, but not a snapshot of a running store's disks.

**Not chosen.** Comparing the checkpoint's position with the store's last ticket. Many requests have no ticket, so a healthy store can seem to be behind.

**Cost.** One more field in a checkpoint. An earlier release's checkpoint has none, and is not checked.

**Tests.** `replay/resume-on-a-restored-test-store`, `resume-on-a-snapshot-of-the-test-store` and `MemoryStoreTest`.
