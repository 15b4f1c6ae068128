# The processor time of a replayed statement

## Problem

A replayed request cost the loops 9 µs on a large idle machine, against a target of 2. Finding and hashing its rows, with no SQL, takes 0.3 µs.
In a profile of hot-row, 51% of the loops' time lay in the SQL engine and the row cache: 34% running statements, 13% working out their keys ahead,
and the rest filling the cache. No method had over 4.1%, and the largest ones did nothing but follow pointers. The collector took another 2 µs a request.

## Method

`bench/replay hot-row 10000000 --replay '--speed max --async-commit'`, on new nodes, so compiling is included. Three virtual machines of 8 cores
each ran every build once, one after another. Their hosts were busy: steal took about 1% of the cores, and at times about 5% on the third machine, and one build's time varied by a fifth on one
machine. **So the absolute times are poor.** The ratio to the shards' threads is steadier, since those do nearly the same work in every build.

## Steps

Each row adds one change to the row above. The three figures are the three machines.

| Change | Loops, µs a request | Over the shards' time | Collector's pauses, core-seconds |
|---|---|---|---|
| Before (6264619) | 10.9, 13.0, 13.0 | 3.28, 3.19, 3.18 | 15.8, 16.8, 15.8 |
| The cache in flat logs (502c52c) | 11.2, 13.0, 12.7 | 3.10, 3.03, 3.12 | 8.7, 9.5, 9.2 |
| No chains of futures where nothing waits (95657fd) | 8.0, 11.8, 12.5 | 3.15, 3.04, 2.99 | 8.2, 8.8, 9.7 |
| One plan for tables of equal columns (4194bfa) | 7.3, 10.9, 11.4 | 2.92, 2.79, 2.80 | 7.1, 8.8, 8.7 |
| No stamps or unread samples, cheaper integers and keys, no sorted map of views (5084aa6) | 7.9, 10.5, 10.8 | 2.76, 2.67, 2.71 | 7.1, 8.1, 8.0 |

In profiles of the first and last builds, the engine and cache took 1.03, 1.00 and 1.02 times as long as the rest of the loops before, and 0.65, 0.65 and 0.66 after.
That is 35% less, and about 3.4 to 4.0 µs a request on these machines. Removing the futures is within the noise by itself. It stayed because the later changes were built on it.

Two more changes gained nothing, and were not kept. Their builds also had changes to the gate, so they are compared with the shards' samples.

| Change | Engine and cache over the shards' samples |
|---|---|
| The last row above | 3.11, 3.22, 3.13 |
| Reusing a statement's row buffer and sample for the next statement | 3.34, 3.49, 3.21 |
| That, with fetches gathered for 5 ms and not 1, and a range's rows loaded together before they are read | 3.68, 3.45, 3.32 |

Other sizes and shapes, before and after:

| | Loops, µs a request | Shards, core-seconds | Collector's pauses |
|---|---|---|---|
| hot-row, 30 million, before | 12.7, 13.1, 15.0 | 104, 110, 128 | 42, 44, 46 |
| after | 11.0, 10.8, 11.7 | 112, 105, 117 | 20, 21, 21 |
| scan-heavy, 1.5 million, before | 40.5, 39.4, 49.5 | 23.3, 22.2, 31.3 | 11.9, 10.9, 12.0 |
| after | 39.9, 42.7, 46.0 | 25.6, 27.8, 30.3 | 5.9, 6.0, 6.8 |

The longer replays took 144, 146 and 181 s before, and 137, 122 and 138 s after. scan-heavy gains only in the collector, and its shards worked harder on two machines of three. The likely cause is the smaller cache, described below. Misses were not counted.

## The cache

A row was two objects, and every write copied part of a chain. Now the cache is up to 64 stripes, each a circular log of bytes, with one array of longs as their index.
Readers take no lock. They copy a version, and then check that the log has not overwritten it.

| Choice | Why |
|---|---|
| Evict the oldest chunk, and append a row again if it is used in the log's oldest quarter | A read usually writes nothing, and eviction walks nothing. A clock needs a write on reading, and a lookup for each evicted row. |
| Refuse a fill if the stripe has evicted a later version | The old cache reserved a place for each fetch, and could not evict what the shards lacked. One comparison replaces both, and no loop waits for another's fetch. Two loops may fetch the same key. |
| Reuse chunks on the heap | New chunks would let readers skip the check, but would fill the old generation with garbage. Off the heap, the memory budget and huge pages would not apply. |

The old cache counted 170 bytes for a reference row, so its default budget could hold 3.2 million of the 10 million. That was over the quarter that the docs promised.
A row now takes 118 bytes, and the logs get 17/32 of the budget, which is 2.4 million rows. The timings above had 9/16. Replaced versions also stay in the log until their chunk goes.

**A full copy of the rows was not built.** In the last profile, finding, fetching and filling misses took 5% of the loops' time. All the shard's reads took 44% of its
thread in the sequencer's process. Together that is 7% of that process, and a full copy would first have to load every row.

## Where the rest goes

The profile is flat. Of the loops' time, looking rows up takes 7%, finding a statement's plan 3.5%, and three maps by table name 3%. These look like first touches of
memory: the index, the row, the statement, its plan, and a transaction that last ran thousands of requests ago. No cache misses were counted, so that is an inference.

The target of 2 µs is not met, and no physical limit is shown. One statement at a time waits for each of these loads in turn. The next design to try is a scheduler that hands the engine
batches of ready statements, so that the waits overlap.

## Wrong guesses

- We expected the futures to be the largest cost. Sharing plans gained far more. That gain needs many tables of one shape, and an application with thousands of different statements does not get it.
- We expected the flat cache to make lookups cheaper. They took 607 samples against 513 on the steadiest machine. The gain is in fetching ahead, which with the other changes fell from 1,511 to 524, and in the collector.
- We meant to bind each statement once. But binding is now under 5% of the loops for both times together, and most of that is finding the plan. Keeping 65,000 bound statements until they run would make them cold, so this was not built.
