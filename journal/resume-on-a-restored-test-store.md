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

## Timestamps of two histories

The run started over on a store that was put back, and the store was then put back from a backup of the history that the run had left. That had the run's name and a higher
timestamp, so `--resume` went on, and ended as `regressions`.

An attempt's name now carries the store's [era](disks-of-another-history.md), and a later attempt is refused unless the store knows that era. A store that is put back
always begins a random era, so timestamps are compared only within one history.

A token for each start of a run, kept in the store's log, would have changed the log's format, and would miss two histories that part within one start.
The timestamp at which the run began can be the same in both. The test is `replay/resume-on-a-test-store-of-another-history`.
