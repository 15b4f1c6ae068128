# One memory budget, and a replay that waits for it

## Problem

Each part sized itself from the heap. On the test store's sequencer the parts came to 35/32 of it, before the log and the rows. Some things had no limit in bytes at all.

The loads below ran on real processes with pgbench: 1,500 sessions on one gateway, and a table of 6,000 rows of 8 kB. The machine was shared, at load averages
around 40, and each ran once, so the times only show an order of size.

| Load, and heaps | Before | After |
|---|---|---|
| 500 updates a second that each send 8 kB, for 100 s; 512 MiB | Two test nodes ran out of heap in turn. | `consistent` in 34 s, with 252 MiB at most left after a full collection |
| 100 scans of 2 MB a second, for 40 s; 1 GiB | Two test nodes ran out of heap in turn. | `consistent` in 8 s, with no full collection |
| 500 updates of ten rows a second, for 30 s; 512 MiB | `consistent` in 29 s, with 49 full collections | `consistent` in 55 s, with 16 |
| 1,500 scans of 2 MB at once, and then as many sorts; 512 MiB | not run | No error in production, and `consistent` |

A replay that failed on its limit for open transactions, attempt after attempt, had been reported too. None of our loads gave that.
In the simulator, a capture of reads and then inserts did fill that limit's gauge with 1.45 MB in a heap of 2 MiB.

Reading the code gave four causes.

- A gate took three pages of up to 256 KiB for each of 1,024 lanes, and read 64 steps ahead from them. Pages are compressed, so a small capture hid that.
- A transaction remembered its last 128 rows of up to 8 KiB, which is 1 MiB a session that nothing counted.
- Any number of reads could be on their way.
- Transactions opened up to the run-ahead's estimate, and then waited with their changes when the estimate fell.

## Where a statement waits

| Option | Outcome |
|---|---|
| Before a transaction opens | Not built. A burst opens before any of it has taken a byte. |
| Smaller pages of rows under load | Not built. A page is filtered before it is projected, so its size decides which error comes first, and a replay would mismatch. |
| Before each read, in one queue for each loop | Chosen. A statement grows by what it reads. A small read pays a comparison, and no atomic write. |

Those who hold memory may be waiting for any earlier request, so somebody must be allowed to overdraw.

| Who may | Outcome |
|---|---|
| The first waiter, when nothing runs | Not built. In a pause it would let them all through, one by one. |
| The first unjudged request | Not built. That news goes round by the agents and the coordinator, for each step. |
| The gate's earliest unfinished step | Chosen. The loops work it out only while somebody waits, once a millisecond. |

Pages follow the same rule: a lane with nothing left to run always gets one. That is 1,024 pages at worst, so a page now ends at 48 KiB of steps.

## The shares

The rows got half the heap, because the reference workloads take about 46% of the default heap on a machine of 32 GB (worked out, not run). To make room, the
run-ahead went from 1/32 to 1/64. It counts nine times: three times in each partition's versions, and three in the conflict keys. We take that to be why the third load
above got slower. One limit on both partitions' versions would give a third of it back.

The first version of the check of sums failed at once: a restore's shares came to exactly the heap.

## A full store

| Option | Outcome |
|---|---|
| Refuse by the size that the shards last reported | Not built. The answer would depend on timing, and a full store would refuse updates that add nothing. |
| Send each write's old size with the commit, and keep the sum in the ledger | Not built. It changes the log's records and every write's path. |
| Count all writes as growth, and ask the shards when that nears the limit | Chosen. Far from the limit it costs an addition for each row. |

A refusal logs a fence, since a late copy of the commit might fit. At 512 MiB the store took 38,975 rows of 8 kB and refused the rest.
A capture with 1,500 refused updates replayed as `consistent`.

The first version flushed the log inside a future whose errors it dropped. A full disk at an election then left a sequencer that never served and never stopped.
Seeds 292 and 452 of `TransactionsUnderFaultsTest` found that, and the first 40 did not.

We had guessed that rows take 1.25 times their size. With 36,000 rows and updates of ten, the sequencer still ran out of heap: 505 MiB were live, and up to 410 MiB on production's nodes.
A leaf dropped old versions only when it filled up or passed 32 KiB, so rewritten rows of 8 kB took 2.2 times their size for good. A bloated leaf is now swept.

| 37,000 rows at 512 MiB, which is 95% full | Most live on the test sequencer | On production's nodes |
|---|---|---|
| 300 updates of ten rows a second | 364 MiB | 254 MiB |
| 500 updates a second that each send 8 kB | 428 MiB | 237 MiB |
