# Resuming an earlier release's run failed obscurely

**Found by** an independent model-run test of upgrades.

**How it showed.** On PostgreSQL, `--resume` after an upgrade failed with "note/has-cuts … was written before with other bytes".

**Cause.** Each claim writes that note again, and a note begins with the runs' format.

**Fix.** Such a run is refused, with the way on, as the changelog's upgrade steps already implied. Letting the note pass lost: the run would go on with the earlier release's stand-ins, and keep whatever its rules had let pass. A finished run is still reported, and the store's runs are still resumed.

**Test.** `slices/last-releases-run-cannot-be-resumed`.
