# A waking replay runs writes twice

Found by an independent model-run test of recording and replay.

**How it shows.** On PostgreSQL, `replay --no-restore` is paused while it prepares the database, and `--resume` takes over. The first command wakes after the second has checked the base, and replays some writes. The second runs them all again, and reports regressions on an unchanged server.

**Cause.** `Gate.fence` ignores the claim of a run that has not joined yet, so the old term's join is accepted. `Gate.obey` then resets the attempt's number for the new term, which joins with attempt 1 again on the same database.

**Fix.** The gate keeps each run's latest fence, joined or not, and refuses earlier terms. A fence that a silent gateway misses altogether is an untested lead.

**Test.** `src/test/cases/replay/waking-replay-runs-writes-twice.sh`.
