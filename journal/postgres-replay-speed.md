# Replaying on PostgreSQL twice as fast as pgreplay

The target is twice pgreplay's speed on read-only and on lightly contended autocommit work. The first release reached 1.7 and 1.8
times on 32 cores. [The manual](earlier-figures.md#postgresql-against-pgreplay) has the method and the current figures. The 8-core figures here are from
virtual machines on a busy host, and repeat only within about 20%.

## Where the time went

On 8 cores Reprise was only 1.05 times as fast as pgreplay (48,000 against 45,000 read-only statements a second), with two gateways
or with four. So the gateway's one thread was not the limit. On 32 cores, 256,000 point reads cost the server 29 s of CPU, or 115 µs
each, and the gateways 7 s. Each request woke a server process and then a gateway, and came as four extended messages.

| Suspect | Finding |
|---|---|
| `BEGIN` and `COMMIT` around requests, clocks, savepoints | Not sent for these statements. An autocommit write's commit is a step of the graph with no round trip. |
| The trigger that notices other people's writes | Within noise. pgbench made 20,700 to 34,800 transactions a second without it, and 20,300 to 33,500 with it (six pairs, 8 cores). It stays. |
| Too few gateways | Wrong: see below. |
| A wake-up for each request | The main cost. |
| Start-up | 0.9 s before a cluster's first replay sent anything, and 0.3 s before later ones. |

## More gateways, or batches

Seconds on 32 idle cores, one run each, in this order on newly started nodes. "Batches" also sends plain statements as simple
queries, and no longer lexes a statement for each execution. Those parts were not timed apart.

| Test gateways | 2 | 4 | 8 | 2, batches | 4, batches | 8, batches |
|---|---|---|---|---|---|---|
| 64,000 reads | 2.51 | 2.96 | 3.70 | 1.88 | 2.09 | 2.66 |
| 256,000 reads | 4.05 | 3.53 | 4.45 | 1.85 | 1.71 | 2.44 |
| 256,000, half writes | 5.42 | 5.17 | 6.40 | 3.99 | 4.23 | 4.65 |
| 64,000, on 20 rows | 3.75 | 3.98 | 4.22 | 3.42 | 3.67 | 3.99 |
| 64,000 reads again | 1.41 | 1.15 | 1.38 | 0.81 | 0.81 | 0.85 |

The first guess was that four gateways would meet the target alone. But each is a JVM to warm up, and each tells all others of
every step. The default stays at two. Batches (24c1338) cut the server's CPU for the reads from 29 s to 16 s, and the gateways'
from 7.2 s to 2.1 s.

The gate's rule is unchanged. After it starts a session's step, it offers the following ones whose other predecessors have all
finished. The server runs a connection's messages in order, which is the one edge that is left. Each request keeps its own Sync, so
transactions, locks and `now()` are as before. A step ends a batch if the next depends on its answer: a try, a new prepared name,
`DEALLOCATE`, `COPY FROM`, or an order that may need a second query. With batching forced on from the start, the scripted
applications, the hard cases, the random workload and pgbench still passed. Six flat-out replays of 256,000 statements, with an agent
killed, a `pause`, and agents and gateways frozen at random, were `consistent`.

## Latency inside a batch

Replies arrive in clumps, so the gaps between them are no latencies: the first of a clump gets all of its time. `compare` judges
by the 10th to the 70th percentile, which would have been near zero.

| Option | Outcome |
|---|---|
| Share a clump's time evenly | Rejected on paper. A statement that lost its index would make its neighbours look slow. |
| Leave batched requests untimed | Rejected on paper. Counts and totals would be too low for just the frequent statements. |
| Time some executions alone, and let each stand for those up to the next | Chosen. |

A fixed one in 32 would leave a statement of 2,000 executions with 60 real samples, while `compare` believed in 2,000. The stride
therefore grows by one every 256 executions, which keeps about 500 effective samples a gateway. Between identical runs on 8 cores,
`compare` listed a change of 11 to 18% in 4 of 30 pairs with batches, and in 3 of 30 without. The price is that tail percentiles of a
flat-out run rest on fewer samples. Paced replays do not batch.

## The start

A log of class loading showed a chain: coordinator, gateway, agent, gateway. Each loaded its classes in turn, and agent and gateway
each linked Zstandard on their loops. Polls of 50 and 100 ms lay in between. Seconds for a first replay of 64,000 reads, on 8 cores:

| Build | Median (range) | Runs |
|---|---|---|
| Before | 2.25 (2.17 to 2.34) | 3 |
| Sooner polls in a young run, and a replay rehearsed for the class cache | 2.34 (2.20 to 2.36) | 3 |
| Before, on two machines | 2.08 (1.82 to 2.25) | 6 |
| Sooner polls, the rehearsal, and Zstandard linked at a node's start (26725bd) | 1.73 (1.60 to 2.16) | 6 |
| The same without the rehearsal (0041464) | 1.77 (1.42 to 1.86) | 6 |

The rehearsal gained nothing: nodes still made their method handles afresh. Sooner polls took a second replay from 1.18 to 1.10 s.
What is left of a cold start is the JIT, and the first touch of each gateway's young generation, which was 40% of their CPU on
these virtual machines.

## Old against new

Statements a second on 32 idle cores, as the median and range of three alternating runs. The first four rows are of 669ae69. The rest are
of a060a06, which also compares result columns, at a cost that the `light` rows put at about 4%, within their ranges.

| Case | f1a6460 | Ratio to pgreplay | New | Ratio to pgreplay |
|---|---|---|---|---|
| `read-only:400000`, first | 54,300 (50,000 to 55,300) | 1.9 | 140,800 (137,300 to 142,900) | 4.8 |
| `light:400000` | 50,100 (44,700 to 52,800) | 2.1 | 65,300 (59,400 to 68,100) | 2.5 |
| `read-only:64000` | 45,300 (39,700 to 45,700) | 1.5 | 118,100 (114,500 to 125,000) | 4.1 |
| `light:64000` | 33,600 (33,500 to 37,500) | 1.3 | 51,400 (46,600 to 53,200) | 2.2 |
| `read-only:64000`, first | 22,400 (22,400 to 24,100) | 0.8 | 44,000 (43,400 to 45,700) | 1.6 |
| `light:64000` | 35,400 (35,200 to 39,900) | 1.5 | 49,500 (48,300 to 51,600) | 2.2 |
| `contended:64000` | 15,400 (15,000 to 15,500) | 0.8 | 15,500 (15,500 to 16,100) | 0.7 |
| `tpcb:64000` | 33,100 (31,200 to 33,400) | | 35,700 (35,400 to 36,300) | |

The old release already reached twice on the longer `light` run, so part of its miss was the shortness of the first measurement.
The contended case did not get faster.

On 8 cores `light:256000` made 40,200 (27,400 to 40,900) against pgreplay's 28,700 (23,300 to 32,200), 1.2 to 1.4 times in each pair.
pgbench straight to such a server made only 41,000 to 70,000 statements a second, so twice is at or beyond that server's own limit.

## The contended case

Batches hardly help on 20 rows, since nearly every request waits for another session. The plan of 64,000 statements has a critical
path of 7,220 steps. For 128,000 statements on 8 cores, a replay took 6.7 s through four gateways, 5.3 s through two and 5.2 s
through one. With `fsync` off, on a second machine, one gateway took 3.0 s. On 32 cores one gateway and two were level. So the
hop between gateways is not the limit: it is the server's commits, one after another, and waking it for each.

pgreplay has no such chain, because it lets a read or a write overtake another. That is why most of its reads are wrong. Two
ways to shorten the chain were rejected on paper. Turning `synchronous_commit` off would test another server than the user's.
Sending a write early, to wait on the row's lock, would start a request before its predecessor has finished.

## What the later fixes cost

Races, deferred checks, defaults that run and the gateway's repairs all touch the measured paths, so bcbfb27 and a96d4ec took three turns each on an idle machine of 32 cores.

| Thousands a second | bcbfb27 | a96d4ec |
|---|---|---|
| Replay of 400,000 reads | 96, 129, 140 | 132, 132, 134 |
| `light` | 62, 67, 68 | 70, 66, 55 |
| `contended` | 19.5, 19.7, 19.8 | 20.8, 19.9, 20.4 |
| `tpcb` | 32.8, 32.6, 32.1 | 31.6, 32.2, 31.0 |
| Recording `select-only` | 58, 88, 82 | 80, 75, 73 |
| Recording `tpcb-like` | 5.9, 7.3, 7.6 | 7.4, 7.4, 7.2 |
| `capture stop` after that, in seconds | 3.7, 3.6, 3.2 | 3.7, 3.6, 3.8 |

`tpcb` replays 3% slower. Recording reads may be 8% slower, which is within the older build's range. An earlier series, on a busier host,
 was worse for it: recording gave 52, 73 and 37 against 56, 76 and 82, and 4.5, 6.1 and 4.5 against 6.1, 7.6 and 7.5. Its direct connections varied by up to 1.9 times.

The fixes for doubled keys, table locks and the clock then took three turns against 8a2c0d8. No difference is beyond the ranges. The stops are too small to show the cost of the event that each read has gained.

| Thousands a second | 8a2c0d8 | 2947e1e |
|---|---|---|
| Replay of 400,000 reads | 92, 129, 118 | 133, 124, 129 |
| `light` | 63, 58, 64 | 61, 60, 65 |
| `contended` | 16.7, 19.1, 18.0 | 18.1, 18.1, 19.0 |
| Recording `select-only` | 74, 68, 79 | 76, 76, 77 |
| Recording `tpcb-like` | 7.1, 6.8, 6.9 | 5.8, 7.3, 7.0 |
| `capture stop` after `select-only`, in seconds | 3.5, 3.7, 3.5 | 3.5, 3.4, 3.5 |
