# Sealing a capture while it records

## Problem

Nothing began until `capture stop`: 313 s for 39 million requests, and 24 minutes for 180 million by extrapolation. To order while recording, something must say which input is complete and durable,
and must say it once, so that any orderer finds the same bytes. [The manual](../docs/internals/postgres-sealing.md) has the design as built.

## Decisions

| Question | Chosen | Against |
|---|---|---|
| Where the sealer runs | On the gateway that follows the WAL. It has production's URL, a successor is chosen already, and it can end a round of the WAL at the bound. | On a planner it would read the WAL twice, or wait up to 5 s for it. Inside the WAL's own thread, row changes that lag would let the WAL be recycled. |
| Whether a manifest waits for every horizon | No, only for a second. The orderer holds back by itself. | One long transaction would stop all sealing, and the orderer could not split a long reader. |
| One snapshot or two | Two. The seam comes before the blocks, so that horizons pass it. The bound comes after, so that the row changes have each recorded commit. | With only the later one, an idle server's last commits wait a segment more. |
| How a stop keeps seams from passing its snapshot | A notice, which it repeats. If a seam passes all the same, the segments are withdrawn. | The first notice lasted for good, so a killed stop ended sealing. A link in the chain costs an agreement more, and has the same fault. |
| Who chooses the orderer | The sealer, after each round, by asking all planners. Two at once write the same bytes, so no lease is needed. | |
| What a withdrawal costs | The next generation begins at once, with all earlier manifests as one. | At first the stop ordered it all. One table that is attached as a partition then made the stop as long as ever. |
| Passwords | A manifest never has one. A new one ends sealing, and the stop orders the whole with it. | A hash in the raw folder could be guessed. Sent to the planner, it would be an input that no manifest names. |
| Idle stretches | The same rounds. One costs a login and about ten small writes, beside the block a second that an idle gateway writes anyway. | Skipping them needs a second way to tell idle from stuck. |

## What grew with the window, and what became of it

| In the stop | Now |
|---|---|
| Ordering, and its indexes | On a planner. The stop waits for the last segment. |
| Verifying every block and part of row changes | By segment. The stop only lists them. Damage to both copies in between shows at the next read or scrub, no longer at the stop. |
| Reading all raw blocks for statements' texts, and for failures at the window's edges | The texts are kept by segment. The manifests tell which blocks can be at an edge. |
| Copying the written rows that have generated values | Left out for tables whose row changes are stored past the snapshot. It was 2.9 s of a 13.5 s stop of `orders`, on four busy cores. |
| Judging the WAL's commits | **It still grows.** It reads about 7 bytes a commit twice, now four parts at once. To judge by segment, it needs the stamper's IDs at each seam. |
| Scanning production, and verifying the base | They grow with the database. The scan was 5 s of that stop. A follower [does not wait for it](comparing-written-rows.md). |

We did not seal a seam at the stop's snapshot ahead of its scan. It would move one segment's ordering beside the scan, which was 0.4 s in that stop.
The other fixed work is a cold JVM and about ten agreements. No step there took over 0.6 s on the busy cores, and it was left as it is.

## Measured

`bench/postgres-segments WORKLOAD 12 60 --rate 8000 --server-cores 3`, at 25fca91e and ea1482bd. The four rigs ran side by side on an idle 32-core machine, each on 8 cores, three times.
The planners shared five cores with the gateway, the recorders and the clients. These captures were not replayed.

| Window, requests | Stop before, s | After | Plan before | After |
|---|---|---|---|---|
| `orders`, 12 s, 100,000 | 17.6, 16.3, 14.9 | 13.6, 12.8, 12.5 | 2.6 to 3.2 | 2.3 to 2.8 |
| `orders`, 60 s, 496,000 | 20.2 | 9.7, 10.3, 8.8 | 3.5 | 1.9 to 2.1 |
| pgbench, 12 s, 80,000 | 7.7, 7.3, 6.5 | 7.9, 6.5, 6.3 | 2.1 | 1.8 to 2.0 |
| pgbench, 60 s, 410,000 | 13.1, 10.9, 10.8 | 6.4, 5.3, 4.9 | 2.5 to 2.6 | 1.7 to 2.1 |

Two of the old build's long runs of `orders` fell to the benchmark's limit of 170 s in all. The short window is the slower one now, probably because the planner's code is still cold. Two lengths, of a minute at most, do not prove a flat stop.

| In the 60 s windows | pgbench before | After | `orders` before (one run) | After |
|---|---|---|---|---|
| Production's server, µs a request | 174 to 192 | 171 to 191 | 224 | 228 to 235 |
| Gateway | 142 to 148 | 150 to 156 | 148 | 145 to 147 |
| Recorders | 9 to 10 | 18 to 21 | 7 | 15 to 20 |
| Planners | 0 | 60 to 68 | 0 | 93 to 107 |
| Latency in ms: pgbench's mean, or p99 | 4.5 to 6.4 | 5.6 to 7.0 | 3.9 | 6.6 to 8.1 |

The server pays nothing that shows. **Latency is worse in every pair.** The likely cause is the planner on the gateway's and the clients' cores, but no run had it elsewhere. The builds differ in other ways too.

## What failed

- **Resting 20 times as long as a reading of the catalog.** A sealer that takes over reads it with cold code. On overloaded cores sealing then stood still for over 40 s, and `status` named no cause. The rest is now at most 15 s.
- **A salvage would have copied the live order's indexes,** and then written its own under the same keys. This was found by reading.
- **A planner could withdraw a capture's order after the stop had completed it,** when the raw folder vanished under it. A withdrawal is now first agreed in that folder.

On separate machines with 400 tables, the sealer often waited for the WAL's reader. Each round's decoder asked the server about every file that it met for the first time, one after another.
It now lists the users' files in one query. That was not timed again.

## Faults

`segments-survive-lost-nodes` drains the sealer's gateway, kills the orderer's planner, and pauses the next. Each successor orders from the first manifest, and compares its segments with the published ones, whose blocks are named for their bytes.
A sealer's gateway cannot be killed without a gap, since it has a stream.

Once, by hand and under load: that gateway was paused for 25 s, a recorder was killed, a stop was killed in its scan, and two more stops raced. Sealing went on each time, and the replay had no mismatch.
Nineteen cases of faults, salvage and clones also passed with segments of 0.2 s.

## Open

- Raw streams were freed only at the stop, and a new orderer began at the first manifest. [That has changed](freeing-raw-streams.md).
- A capture whose WAL cannot be read, as on most managed servers, has no segments.
- The guards for a planner's heap and for the recorders' room have no test.
