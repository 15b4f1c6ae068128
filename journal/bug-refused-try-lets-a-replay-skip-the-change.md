# A refused try let a plain replay skip the change

**Found by** an independent model-run test of the operator's tools.

**How it showed.** `restore`, a migration, and a `replay --no-restore` that was refused before any request. A plain `replay` then began from a new copy, and said `consistent`.

**Cause.** A restore counted as replayed once it had a table that a replay makes ahead of all its refusals. By reading, `--resume` of a run that had not yet restored skipped the check too.

**Fix.** It counts as replayed once a run has noted its starting state, which comes after the refusals and is no longer emptied before them. `--resume` makes the check too: the same tester showed that a run which began while the test server was down went on without it.
A first fix looked only at that table. A refused second try would then have made a replayed database look untested.
The second emptied it by `DELETE`, which a publication of all tables forbids without a key. An independent model-run test of the fix found that this failed every replay of such a database (`restore/publication-of-all-tables-fails-every-replay`). It is truncated again.
Two older tables of a replay had the same flaw, which failed a client's new heir and, by reading, a bypassing job's upkeep. They now have a replica identity.

**Cost.** None.

**Tests.** `restore/refused-try-lets-a-replay-skip-the-change` and `restore/restart-lets-a-replay-skip-the-change`.
