# Two faults that the fixes to the store's memory leave open

**Found by** an independent model-run test of those fixes. Neither has had an attempt.

| Fault | Cause | Test |
|---|---|---|
| Eight clients' large commits ran a nearly full store's nodes out of heap as a slow checkpoint ended. Once, two nodes died again as they started. fc28437 dies too. | Probably: while the log is full, an admitted commit is sent again and again, its place in `LargeCommits` lapses, and several then arrive together. | `store/_large-commits-meet-a-checkpoint.sh`, by hand. It failed 2 of 5 runs, so as an expected failure it would fail CI by chance. |
| A prompt read of one 3 MB row gets 53200 while others fill the gateway's memory. ce9ec7e brought it, and stays, since unread rows could kill the gateway before. | `Connection.countUnsent` counts the row before any client could read it. | `store-sql/prompt-read-of-a-large-row`, expected to fail |
