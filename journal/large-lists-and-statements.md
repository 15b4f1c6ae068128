# Large results, long statements and idle transactions filled a heap

The first three were found by an independent model-run test of the store's SQL. The others were leads from reading the code, and each was reproduced before its fix but the last.

| What filled it | Cause | Fix | Test |
|---|---|---|---|
| A gateway, by sorted results for slow clients | 1,024 rows were sent at once, whatever their size | A `SELECT` waits for its client after each MiB. Its pages stay as they were, since they decide how sequence values are reserved. | `store-sql/sorted-results-fill-a-gateway` |
| The same by a list of keys | The same | The same, and the rows that wait count four times. Counting them once still left no room for the next list. | `store-sql/keyed-results-fill-a-gateway` |
| A gateway, by many lists of large rows after small ones | Reads were admitted by an estimate, and nothing counted what arrived | Once unfinished lists hold 1/64 of the heap, one goes on and the others start again in turn (`KeyLists`). | `store-sql/large-rows-after-small-ones-kill-a-gateway` |
| A gateway, by one statement of a million tokens | Only its bytes were counted | Each token of a message over 64 KiB counts 128 bytes. | `store-sql/long-statement-fills-a-gateway` |
| A planner, by uploads that compress well | A task is weighed by stored bytes, but kept each lane's last page uncompressed | A large page is compressed at once. | `replay/uploads-fill-a-planner` |
| The test sequencer, by a transaction that is idle for a whole capture | It held back the forgetting of all tickets, at 8 bytes a request | Tickets that are over 1/64 of the heap behind the saved marks are forgotten. A repeat of one is "snapshot too old", which a saved request skips. | `SmallHeapsTest` |

**Cost.** A large message is lexed once more. A gateway takes a statement of up to about a token for each 256 bytes of its heap. Up to 1 MiB a partition of a large list may be read twice.
A fault during a transaction of over 16 million requests' length, at the default heap, may start the run over. None of this was timed.
