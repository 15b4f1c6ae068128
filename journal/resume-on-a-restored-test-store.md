# A resume on a restored test store gives false regressions

**Found by** an independent model-run test of the operator's tools.

**How it shows.** The test store's folders are backed up while a run is stopped, and put back after the run has gone further. `--resume` skips the commits in between, and ends as `regressions`.

**Cause.** `beginAttempt` in `Ledger` checks only the run's name. `Starter` then goes on from a checkpoint that the store never reached.

**Test.** `operator/resume-on-a-restored-test-store`.
