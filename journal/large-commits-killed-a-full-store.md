# Commits under the limit killed a well-filled store

Found by an independent model-run test of the store. With heaps of 512 MiB and 280 MB of rows, updates of 40 MB ran nodes out of heap, and sometimes again at the next start. So did copies of 1.7 million narrow rows.

**Cause.** A commit could have a twelfth of the heap, whatever else was there, however many rows it had, and however many others were on their way. A large frame's buffer also grew by doubling, to three times its size.

**Fix.** A commit of over 2 MiB asks the sequencer for room (`LargeCommits`). The room is what the fullest node's rows and the other shares leave, divided by the copies that a commit makes. Commits get it in the
order in which they asked, and one that would not fit alone gets 54000. A frame's buffer is made once, from its header.

A fixed limit that suits a full store was rejected: it is a twenty-sixth of the heap, and would refuse loads that an empty store takes today.

**Cost.** Such a commit waits for one more answer from the shards, and for other large commits. A gateway that is lost keeps its place for 5 s, and 0.2 s for each MB. A full store takes smaller commits than before.

**Tests.** `store/allowed-commits-kill-a-well-filled-store` and `store/large-commits-fill-a-full-store`.
