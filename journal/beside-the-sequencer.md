# Replaying beside the sequencer

## Problem

hot-row ran at 400,000 requests a second on one machine, and at 45,000 to 65,000 on hosts 1 ms apart. A read-modify-write cycle took eight hops
and a sync. A model of the longest path through real plans said that shaving single hops gains a fifth, and that running the gate where the sequencer
and the rows are gains six times.

## Limits, worked out first

| For 180 million requests | hot-row | hot-table | hot-write |
|---|---|---|---|
| Commits on the critical path, from the model | 0.33 million | 0.7 million | 1.1 million |
| At one sync of 0.25 ms each | 1.4 min | 2.9 min | 4.6 min |
| At a round trip of 0.9 ms and a sync | 6.3 min | 13 min | 21 min |

One thread runs SQL at under 500,000 requests a second with a warm processor cache, so three minutes need several cores in any design.

## Designs on paper

| Design | Why not |
|---|---|
| A gateway process beside the sequencer, following the log | It helps only where the operator puts it, and the sequencer moves. A snapshot's ticket must reach the log before any commit that waited for it, which between processes costs a hop again. |
| One scheduler that hands statements to worker threads | The scheduler alone is about 1 µs a step, and every statement crosses threads twice. |
| Several loops in the sequencer's process, each with its own lanes | Chosen. Only edges between loops and commits cross threads, and one queue orders tickets before commits. |
| A cache of blocks of 16 or 256 keys, for ranges | A miss would move 1.6 kB or more. Short integer ranges are lists of keys instead, and other ranges go to the shards. |
| A library cache | An entry may not be evicted before the shards have its commit, and eviction must repeat exactly in the simulator. |
| Deadlines stored in the plan | A gate admits 65,000 steps ahead, so it already knows every near successor. No format had to change. |

Not built, and so not measured: a full copy of the rows in place of the cache, and sending work that has slack to other machines.

## Steps

All on one otherwise idle machine of 32 cores, with `bench/replay`, three alternating runs each. Figures are thousands of requests a second over a whole
run on new nodes, so they include compiling. hot-write has 5 million requests. hot-row has 15 million in the first table and 12 million in the second.

| Change | hot-write | hot-row |
|---|---|---|
| Eight loops, cache and fetching ahead, arrival order, a sync for every turn | 141, 146, 159 | 326, 355, 399 |
| With commits that have slack gathered, and admitting put off; still arrival order | 176, 172, 181 | |
| With urgent steps first too (b3d202f) | 176, 190, 181 | 362, 365, 354 |
| That, with "near" at 48 requests and not 256 | 178, 183, 185 | |
| That, with twelve loops and half the window | | 394, 395, 381 |

| Change | hot-row |
|---|---|
| As the first row above (df1e80a) | 326, 342, 372 |
| Three queues, admitting only when nothing can run, plans found by identity (1ddb574) | 409, 410, 424 |
| That, with no gathering, twelve loops, a window of 24 and early tenuring | 408, 379, 427 |
| Twelve loops, that window and tenuring, and `--async-commit` | 693, 738, 732; warm 739, 870, 846 |

So on hot-write, gathering commits and putting admission off gave about a fifth, and deadline order alone 3%, which is within the noise. On hot-row the
later changes together gave a fifth. Those were not timed one by one. 1ddb574 has switches for arrival order and for eager syncs; both lost and were removed.

## Where the time goes now

The median commit takes 0.6 ms on one machine, where three voters share a disk, against 0.25 ms in the limits above. It usually waits for the sync
under way, and then for its own. In hot-row nearly every transaction touches the hot row, so each write to it is a barrier. Between two barriers lie about 3,300
requests, with a chain of about six commits. That is 3.6 ms of commits in a cycle of 7 ms, and little else can overlap them.

With `--async-commit` the loops are the limit. A request costs about 9 µs there, not the 2 to 3 µs of the engine's own benchmark. In a profile of a
crowded machine, statements took 32% of the loops' time, fetching ahead 18%, the rest of admitting 15%, and notices between loops 12%. The hottest
methods only follow pointers: 2,000 plans and thousands of admitted steps for each loop do not fit in a core's cache.

## Wrong guesses

- We expected 6 µs a request and a million requests a second from eight loops. Memory latency made it 9 µs, and more loops add notices.
- We expected deadline order to halve the commits' wait, by leaving the disk idle for the urgent one. But a quarter or so of all commits look urgent, so
  the disk is still seldom idle. That share is an estimate. A true deadline needs the slack of the whole path behind a step, and not only of its next edge.
- The first cache was a concurrent hash map with a linked queue for eviction: six objects a row. Young collections took 27 ms at the median. c4200d9 made it two
  objects in a flat table. The gain was not timed by itself.
- Figures from the shared machine were useless. The same build ran at 600,000 and at 60,000 requests a second within one run.

## Across machines

On hosts 1 ms apart, hot-row went from 57,000 to 159,000 requests a second, where the model promised six times. Real machines of 8 cores gave 169,000, and
50,000 for hot-write. The first release had needed 58 and 125 minutes there, which is 52,000 and 24,000 a second. The model has unlimited processors, and a commit in it costs a round trip and 0.1 ms.
With `--async-commit` those machines ran 285,000 and 239,000, so four loops alone keep hot-row under its target of 375,000. hot-write's commits take about
3 ms each if the model's count holds. We did not find out why that is over twice a round trip and a sync, and it is the next thing to look at.

## One test gateway

Test gateways take no part in a replay, so `up` now starts one, and not two to six. On 8 cores that also leaves the test side enough cores [to poll](waking-the-loop.md). It changed nothing
that shows: 2 million requests of hot-row took 10.4, 10.9 and 10.8 s with two gateways a side, and 10.1, 13.4 and 11.2 s with one. An explicit `--gateways` still counts both sides, since scripts may name a second.

## The figures of release 4776682

These stood in the manual until the next release replaced them.

These runs are short and on newly started nodes, so they include the time in which the nodes compile their code. The times for 180 million requests are
**extrapolated** from their rates. Every target is **missed**. hot-table has been timed only with small tables.

| Replay | Thousand requests/s | For 180 million | Target |
|---|---|---|---|
| One machine, 12 million of hot-row, at 1ddb574 | 409, 410, 424 | 7.3 min | 3 min |
| The same with `--async-commit`, twelve loops, a smaller window and early tenuring | 693, 738, 732 | 4.1 min | 3 min |
| One machine, 5 million of hot-write, at b3d202f | 176, 190, 181 | 17 min | 6 min |
| Three machines, 15 million of hot-row, at 32f8580 | 169 | 18 min | 8 min |
| The same with `--async-commit` | 285 | 11 min | 3 min |
| Three machines, 10 million of hot-write | 50 | 60 min | 25 min |
| The same with `--async-commit` | 239 | 13 min | 3 min |

The first three rows are from `bench/replay WORKLOAD REQUESTS` on an idle machine. The others are single runs on virtual machines of 8 cores, about 1 ms apart, with
a store node on each. Durable commits set the pace: the median takes 0.6 ms even on one machine. Without them the limit is the 9 µs of processor
time that a request costs. [journal/beside-the-sequencer.md](beside-the-sequencer.md) has the profile.

### Against 69c59b6

Three alternating runs on an idle machine, with a new seed for each pair. The first two rows are on eight network namespaces 1 ms apart, where
each store node has six cores and 69c59b6 has a test gateway beside each. The others are from `bench/verdict`.

| | 69c59b6 | Now | Ratio of the medians |
|---|---|---|---|
| Hosts 1 ms apart, 4 million of hot-row: replay, thousand requests/s | 57, 59, 56 | 164, 127, 159 | 2.8 |
| Its time to verdict, s | 98, 90, 95 | 40, 49, 40 | 2.3 |
| One machine, 5 million of hot-row: replay | 210, 219, 218 | 239, 327, 341 | 1.5 |
| Its time to verdict (target 15 s, **missed**) | 44, 38, 37 | 33, 27, 26 | 1.4 |
| One machine, 2.5 million of hot-write: replay | 108, 113, 110 | 144, 158, 156 | 1.4 |
| Its time to verdict | 36, 36, 36 | 29, 27, 27 | 1.4 |
| One machine, 1.5 million of hot-table with `--rows 4000`: replay | 63, 94, 43 | 146, 161, 153 | 2.4 |
| 600,000 of scan-heavy with `--rows 4000`: replay | 54, 57, 47 | 68, 105, 99 | 1.8 |
| 100,000 of big-rows with `--rows 100`: replay | 14, 22, and one that ran out of time | 28, 29, 24 | |

In the last three rows the host was busy, more so in 69c59b6's turns, and the cache holds every row. So their ratios are too high.
