# An earlier release's recorder folder deletes a restored capture

**Found by** an independent model-run test of the operator's tools.

**How it shows.** Release 69c59b6 deletes a capture. After the upgrade the three recorders are put back from a backup, and the capture verifies. One recorder then comes back with its folder from before the upgrade, and the capture is gone.

**Cause.** `knows` in `Lineage` takes a folder without a mark for one of every history, and `Repair` copies its deletions.

**Fix.** A folder with data and no `marks` file carries a fixed mark that only such folders know. The rule is otherwise the same. In an upgrade, however slow, no recorder
gets a mark of its own before the third has noted it, so the third fits. A copy from before the upgrade has noted nothing, and stops. An empty folder
gets the file before any data, so that it never passes for an earlier release's.

**Not chosen.** Ignoring only that folder's deletions: it would still tell clients that the capture is deleted.

**Cost.** A folder from before the upgrade is refused even if it is of the same history, and must be emptied. An empty disk that cannot take a file serves nothing until it can.

**Tests.** `operations/earlier-releases-disk-deletes-a-restored-capture`, and three upgrades in `VaultTest`.
