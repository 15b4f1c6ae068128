# A starting shard looks ahead

**Problem.** A shard built every state that the log had passed through. After a large drop and a lower `heap_mib`, it ran out of heap before it reached the drop.
An earlier fix began a checkpoint once rows had gone, so its test had to wait for one. With no wait, `store/dropped-rows-block-a-start` killed two nodes of three.

| Option | Outcome |
|---|---|
| `down` waits for a checkpoint | Rejected on paper. A crash waits for nothing. |
| Note each table's last clearing beside the log, and skip its earlier rows | Rejected on paper. It needs a new file, and misses deletes and updates that shorten rows. |
| Read the whole log twice at every start | Rejected on paper. One node's restart would end snapshots that fit. |
| Look ahead only once the rows pass their share | Chosen. |

**How.** The shard reads on to the entry that was committed at its start. It evicts each row that it holds and that a later entry removes or replaces, gives up the snapshots before that entry, and goes back.
What is left is live, and the pass keeps nothing in memory. It works amid a checkpoint's images too. No stored bytes change.

**Cost.** A start whose rows fit only measures them now and then. Any other reads the rest of the log once each time that its free room fills. A node still needs room for the log's largest single entry.

**Tests.** That case, with neither wait nor sleep. `StoreMemoryTest` has clearings, deletes and shortened rows, each with and without a checkpoint that holds the rows.
