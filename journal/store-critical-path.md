# The real critical path of a replay on the store

A whole replay took 2.8 to 4.5 times its floor, and [every attempt](gate-loops.md) had guessed where it waits. **The target of 1.5 is missed.**

## The trace

The commit "Trace a store replay's critical path, hop by hop" has `PathTrace` and `bench/trace`, and a later one takes them out. Each step notes its times, and which predecessor finished last.
A walk back from the last step gives the path that the run really took. The trace's own cost was not measured.

These are single runs on 32 cores, with the reference base, in ms. The hops add up to 92 to 95% of each warm run, whose other 0.6 to 0.8 s lie before the first step and after the last. hot-table's host took much of its time, so it shows only which hops suffer from that.

| Hop | hot-row, 3 million, new nodes | Warm | hot-write, 1.2 million, new nodes | Warm | hot-table, 1.2 million, warm |
|---|---|---|---|---|---|
| Commits on the path | 5,363 | 5,423 | 7,244 | 7,266 | 4,474 |
| Floor, at a bare commit of 403, 350 and 356 µs | 2,161 | 2,185 | 2,535 | 2,543 | 1,593 |
| **The run** | 13,115 | 8,932 | 9,985 | 8,140 | 13,814 |
| The commit's own sync | 3,034 | 2,779 | 2,763 | 2,679 | 4,117 |
| Waiting out the sync before it | 1,080 | 820 | 1,623 | 1,723 | 3,195 |
| A follower's answer, after the sequencer's sync | 906 | 743 | 736 | 576 | 1,443 |
| Decided, until its entry ends | 493 | 520 | 150 | 110 | 155 |
| The same, for a commit that was thought to have slack | 553 | 525 | 5 | 5 | 42 |
| To the sequencer's loop and back | 1,268 | 802 | 467 | 351 | 1,385 |
| News reaches the successor's loop | 898 | 432 | 1,021 | 832 | 1,671 |
| Ready, behind other steps | 1,696 | 1,031 | 1,148 | 732 | 464 |
| Reads from shards | 585 | 209 | 683 | 199 | 258 |
| Commits that lose | 40 | 15 | 191 | 102 | 80 |
| The allowance | 249 | 195 | 87 | 125 | 159 |
| The statements themselves | 199 | 113 | 127 | 76 | 95 |
| *Collections, which fall within the above* | 465 | 355 | 182 | 149 | 186 |

No step on the path waited to be admitted, so agents and the lanes' windows cost nothing. SQL is 1%.

## Trials beside it

With no gathering and no sample of shard reads (the commit after the trace), warm runs took 11.5, 9.6 and 14.5 s. Waiting out earlier syncs rose to 2,128, 2,086 and 3,748 ms, and reads fell by only 41 to 78 ms. Both stay as they were.

## Changes

| The trace showed | Change |
|---|---|
| News takes 55 to 64 µs between two threads, which is the price of waking one. Loops polled for 0.5 ms, and a link of the chain takes 1.1 to 1.6 ms. | A test store's threads poll for 2 ms. |
| hot-write has 2.3 entries for each commit on the path, which waits out two thirds of a sync. Reading then showed that a commit that had lost, and had its answer, still began a sync for those that were gathering. | It no longer does. |

Neither was timed by itself.

## What stands in the way

- The own sync and the follower's answer alone are 1.3 times the floor for hot-write, and 1.6 for hot-row, whose entries are larger.
- The disk does not [overlap syncs](durable-commit.md), and `Deadlines` sees only a commit's next edge. It missed a quarter of hot-row's critical commits, and in hot-write it starts syncs that delay them. A true slack needs a backward pass over the admitted steps. That is the largest part left: 1.3 and 1.7 s.
- Cold code adds 4.2 and 1.8 s to a run. That is most of a floor in these short runs, and nothing in a full one.
