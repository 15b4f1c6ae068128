# An earlier release's recorder folder deletes a restored capture

**Found by** an independent model-run test of the operator's tools.

**How it shows.** Release 69c59b6 deletes a capture. After the upgrade the three recorders are put back from a backup, and the capture verifies. One recorder then comes back with its folder from before the upgrade, and the capture is gone.

**Cause.** `knows` in `Lineage` takes a folder without a mark for one of every history, and `Repair` copies its deletions.

**Test.** `operator/earlier-releases-disk-deletes-a-restored-capture`.
