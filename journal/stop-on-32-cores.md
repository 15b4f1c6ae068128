# A stop on 32 cores

## Problem

The goal is 1 µs a request from `capture stop` to a plan. [The last entry](stop-by-shapes.md) only extrapolated. A profile of 1.2 million requests of `shop` showed two serial parts that it had missed or priced too low:

- The backward pass over row changes hashed and stored on one thread, about 1 µs a request, while all assembly waited.
- `RowIndex` fetched and unpacked each part under its lock. It also took 4 bytes of heap for each transaction ID.

## Changes

The pass ran from saved streams on 4 cores of a busy machine. Figures are µs a request, warm, and vary by a tenth or more. The seal's hash was the same before and after.

| Change | Before | After |
|---|---|---|
| The backward pass hashes on all cores, and each index stores on its own thread. `RowIndex` reads ahead, and spills to a file. | On 32 cores, a second with 2 or 3 busy | No such second |
| Merging prefetches all of a transaction's statements | 1.7 to 2.1 | 1.45 |
| Indexing prefetches less | 1.4 to 1.65 | 1.2 |
| Stamping prefetches its events, and the true rows | 2.7 to 3.2 | 2.1 to 2.4 |
| A stop begins with a heap of 3% of memory: collections, cold | 1.8 | 1.1 |
| A small plan has up to 16 chunks: 3.8 million on 32 cores | 7.8 s | 7.1 s |

The four middle rows were measured in one run, so the larger heap may account for some of the prefetching's gain. Merging's figure includes clocks that were copied into the timeline's queue, which was later dropped unmeasured.

On 32 idle cores, three runs each, with 3.3 to 3.9 million requests:

| | b4a0cc3 | Now |
|---|---|---|
| Stop | 21.1 s (20.6 to 22.0) | 19.0 s (18.9 to 19.4) |
| Stop and plan, s a million | 7.7 (7.6 to 9.0) | 7.0 (6.7 to 7.9) |
| Stamping thread, µs a request | 2.9 (2.7 to 3.0) | 2.6 |

Wrong guesses:

- *Stamping is slow because the machine is busy.* An idle one is no faster.
- *A plan is slow for lack of chunks.* Three times as many gained a tenth. What holds it at 7 s was not profiled.
- *A higher level of Zstandard cuts raw bytes.* Level 6 saves 8%.

## The floor

**The goal is missed by a factor of over three.** In its steady state the pass keeps 10 cores busy for 2.7 µs a request, which is 0.85 µs on 32. So even a perfect split would leave the plan almost nothing.
The stamping thread is busy all the time, and no line has over 6% of its samples. Behind it stand merging at 1.5 and indexing at 1.2.

| Option, none built | What stands in the way |
|---|---|
| Segments of time, in parallel | Each needs the taints, races, sessions' states and number of places that all earlier ones leave. |
| A short path for plain reads | It repeats every rule of doubt, and one that it forgets hides a difference. It leaves merging. |
| Ordering while recording | Footprints rest on the last catalog, on the common shapes and on the row changes read backward. |

The last is the only one that reaches the goal. It needs a checkpoint of the pass, and so does resuming a killed stop, which was not built either. Until then no raw block can go before the order is agreed.

## Bytes

Of 75 raw bytes a request, 38 are arguments and what probes found, 20 sample rows, 10 statement texts with their trace comments, and 7 digests, times and sessions. They were not cut.
