# A stop keeps its finished order

## Problem

A stop of 180 million requests orders for some nine minutes, and then visits production to look for writes that bypassed the gateways. If it was killed there, or production was out of reach, the next stop ordered everything again.
It also still misses [its goal](stop-on-32-cores.md) of 1 µs a request.

## What a killed stop keeps

The visit read live objects of the pass. It now reads plain records, which `SavedOrder` stores beside the raw streams. The key has the build and the input, so no format needs a version.
A first stop goes on from the bytes that it saved, so every test of a stop reads them too.

| Stage | Share of a warm pass on 4 cores | Kept |
|---|---|---|
| Digests, gateways' answers, sequences | | Yes, as before |
| Shapes, and row changes read backward | A tenth | No. The second is a set of temporary files, and both use all cores. |
| Ordering | Nine tenths | Once it has finished |

**A stop that is killed amid the ordering still orders from the first block**, and that is where most kills will fall. Its state is some thirty trackers, and queues of lambdas over open transactions.
A checkpoint needs those events to be records first, and a test that resumes at every block and compares the bytes.

**Raw blocks are freed no sooner.** With a saved order they could go before the visit, which gains seconds and leaves the peak as it is. But the visit may read their texts, and a write that it finds makes a gap, whose salvage needs them.
So the first safe moment is the verdict, and a checkpoint alone would not change that.

## Speed

The pass ran from saved streams of `shop` on 4 cores of a busy machine. These are rounds three to five in one JVM, in processor seconds. The seal's hash was the same in all.

| Build | All threads | Stamping | Merging |
|---|---|---|---|
| Before | 22.4 to 23.1 | 2.2 to 2.3 | 1.3 |
| A footprint's 21 lists are frozen, so that most are one shared empty list | 20.2 to 22.7 | 2.0 to 2.3 | 1.2 to 1.4 |
| Also: short unions are scanned, blocks prefetch their statements, and the timeline's queue holds its times | 16.2 to 20.2 | 1.7 to 2.1 | 1.0 to 1.2 |

The last three were not timed apart. Unions fell from 5.1% of the pool's samples to 2.2%. The machine's load explains some of the rest, since indexing got as much faster with no change.
Freezing was taken out again.

Then whole stops ran on 32 idle cores, from after their digests. Each of three captures was stopped twice from one copy of the cluster's folder, in the order of the columns.

| Build | Million requests | Compile thresholds times 5, as for other commands | Times 1 |
|---|---|---|---|
| Before | 1.29, 1.55, 1.51 | 11.8, 11.4, 10.7 s | 10.0, 9.9, 9.4 s |
| Both rows above | 1.48, 1.62, 1.59 | 11.4, 11.4, 11.1 s | 10.5, 10.3, 10.2 s |

So **the changes to the code do not show at this size.** Compiling sooner gains 0.9 to 1.8 s, and a stop now does. That is a fixed gain, and nothing to 180 million.

Wrong guesses:

- *Stamping waits for a statement's many small lists.* With most of them gone, the prefetch had as many samples as before.
- *A stop of a few million shows the cost of a request.* The first round took 75 processor seconds, where a warm one takes 23.

## The plan

A profile of one of two new planners, on 1.9 million requests, gave 49% to tasks, 21% to the compiler, 11% to the loop and 7% to the collector. Of the tasks' share, layout has 21 points, the scan 14 and ordering 7.
No method has over 6%. Five stages follow each other, and each begins with cold code. Nothing was changed.

## The floor

It is where it was. Stamping has a flat profile, of which a quarter is its prefetching. Assembly and encoding are flat too, with Zstandard first at 7%.
Local changes cannot give a factor of three. Only ordering while the capture records can, and that needs the same checkpoint.
