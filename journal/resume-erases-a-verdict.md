# A resume erases the verdict of a run that ended early

**Found by** an independent model-run test of the operator's tools.

**How it shows.** On PostgreSQL, a run finds a mismatch and ends at a far too slow statement, as `regressions`. `replay --resume` runs nothing, and `report` then says `inconclusive` and blames a lost gateway.

**Cause.** `unlessFinished` in `Replays` keeps only a result with a final state. It claims a run that is not resumable, and saves its own failure over the verdict.

**Fix.** On PostgreSQL, `--resume` of a run whose result is not resumable gives that result again, and claims nothing. At first it did not say why it ran nothing, which `PostgresLossFaultsIT` caught. It now adds that the sessions are lost.

**Test.** `replay/resume-erases-a-verdict`.
