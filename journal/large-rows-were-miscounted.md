# A gateway counted large rows too much, and too little

**Found by** two independent model-run tests of the store's memory.

**How it showed.** A prompt read of one 3 MB row got 53200 while other transactions filled the gateway's memory. Many slow readers of such rows ran the gateway out of memory.

**Cause.** `Backlog` counted 1 MiB for a client that was behind, whatever waited for it. What passed 2 MiB counted as the session's memory, but only after it was queued. So the statement failed, and its row stayed.

**Fix.** `UnsentRows` counts a row before it is sent, and sends none that has no room. A row that begins in a client's first 2 MiB counts whole in `Backlog`, which makes further large reads wait.
Waiting alone is not enough, since a read's size is an estimate. So rows that come after `Backlog` is full count as their sessions' memory.

**Cost.** Fewer slow readers of large rows make other large reads wait, and fail with 53200 after 15 s. An independent model-run test of this fix measured it at a heap of 256 MiB:
two clients that stall on a `bytea` of 9 MB (18 MB as text) are enough, or one on a row of 40 MB. The limit grows with the heap.
Counting such a row as its session's memory first might spare those reads, but would take room from transactions. That was not tried.

**Tests.** `store-sql/prompt-read-of-a-large-row` and `store-sql/slow-readers-of-large-rows`.
