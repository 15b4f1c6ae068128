# A disk from before a fresh start or a restore

**Found by** independent model-run tests of the store and of the operator's tools.

**How it showed.** All three voters' folders were emptied, or put back from a backup, and the store went on. Later one voter came back with a
disk from before that. Its log had the higher term, won the election, and replaced confirmed commits. On the recorders, such a disk
was copied to the others: two captures then had one name, and a deletion on it would remove a restored capture.

**Cause.** A term was a plain counter, which a restored store used again, and nothing on a recorder's disk said which vault it was of.
An ID for each store would not do: after a restore both histories are of one store.

**Fix.** Each disk has a `Lineage`: a random *mark* that it carries, and all the marks that it knows. All three nodes note a mark
before any disk carries it, so of two disks of one history one knows the other's mark, however old either is. A node that shares its history
with neither peer stops, and leaves its folder alone. `up` asks for that check, and fails with the node's words.

- A history can only part where all nodes have restarted. On the store that is an election by all three votes, so such an election moves the term's
  high bits on by a random step (`Eras`), and a log's mark is the era of its last entry. No two histories share a term, which Raft's matching needs.
- A disk that went on in the backup's own era looks like an ordinary old disk. Its terms are lower, so it loses, and its entries are replaced. It is
  refused only if it knows of a commit beyond the others' logs.
- A shard that ran through the restore sees that its last entry is not the sequencer's, and builds its rows again.
- A recorder's mark is its incarnation, once both peers have noted it (`Peers`). It serves nothing until one peer has fitted.

**Not chosen.** Emptying the odd disk by itself: if the two others are the wrong ones, it holds the only copy.

**What it cannot tell.** Two histories that both lie before this release. A recorder's backup that was taken while it ran, and a later copy of that disk with no restart between them.

**Cost.** Terms take about 7 bytes in place of 1, twice in each entry. A start has one more sync. A recorder that restarts with both
peers away no longer serves reads. The `term` file gains the eras (version 3 of the log), and a recorder gains the file `marks`.

**Tests.** `store/old-disk-from-before-a-fresh-start`, `operations/old-disk-from-before-a-full-restore`, `old-recorder-disk-shadows-a-capture`,
`old-recorder-disk-deletes-a-restored-capture`, `HistoriesTest` and `VaultTest`.
