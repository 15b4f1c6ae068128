# Interrupted checkpoints filled the voters' disks

**Found by** an independent model-run test of the store.

**How it showed.** With both copies of a partition down, an idle voter's log grew by most of the rows every half minute, with no end. After some elections a log
took 117 MiB, where 106 were promised.

**Cause.** A checkpoint that failed was begun again. Each try logged the images of the first partitions once more, and only a complete one drops any.
Each also set the limit at which commits wait above the log's size at that moment, and no commit waited between tries. A sequencer that was lost just after
the last image left the old log in place until a further checkpoint.

**Fix.** Each image says where the next begins, so the ledger knows how far its checkpoint has come, and any sequencer goes on from there. The limit follows from the
log alone, and always holds. A new sequencer drops what lies before a complete origin. Only a change in the number of nodes, or an upgrade in mid-checkpoint, begins one again.

**Not chosen.** Working the place out from an image's last key. It needs no new bytes, but the log does not say how many partitions there were, and a wrong place loses rows.

**Cost.** The log's version is 4, which earlier releases refuse. Each image gains a table's name and a key. Each commit adds up the sizes of the log's segments, which it did only during
a checkpoint. While a partition is down and the log is at its limit, commits to the other partitions wait too, and fail after 30 s.

**Tests.** `CheckpointsTest`, all of which failed before, and `store/logs-of-version-three-open`.
