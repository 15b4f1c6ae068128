# A stop that works by shapes, in a thinner pipeline

## Problem

The goal is 3 minutes from `capture stop` to a plan, for 180 million requests of `shop` on 32 cores. That leaves 1 µs of serial time for a request.
Ordering 834,000 took about 62 s on 4 cores, or 74 µs each. Half of them carry a trace comment, and each such text was parsed.

All figures are from 4 cores of a 32-core machine at a load average near 50, one run each, and vary by a tenth. The pass ran from saved raw streams and a vault in memory,
and its second round in one JVM is given. Times are processor µs a request.

## Steps

| Change | Stamping thread | Merging thread | Vault's loop | All threads | Wall |
|---|---|---|---|---|---|
| Analyse a text without its comments (d87ff02) | 7.6 | 2.2 | 0.8 | 31 | 9.2 |
| Huge pages for the command | 6.7 | 1.9 | 0.6 | 26 | 8.1 |
| Group prefetching, no token scans, short watchlists searched in line, blocks encoded where their requests are made (17198bb) | 3.9 to 4.5 | 1.7 | 0.1 | 23 | 6.2 |
| Authors and cuts on a thread of their own, which takes 1.5 (c0f0ba6) | 3.8 | 1.8 | 0.1 | | |
| Reads watched only after a schema change, first hashes taken early, more prefetching (2d15ea3) | 2.9 | 1.8 | 0.1 | 20 to 29 | |
| With true rows and value objects, on 1.69 million requests | 2.7 | 1.8 | 0.1 | 28 | 7.4 |

The changes within a row were not timed apart. Wall times are left out where two threads had cores to themselves. `depot` takes 4.0 in the stamping thread, a third of it for its queue and its races.
A whole stop of the 1.69 million, after its digests and with cold code, took 19.6 s and 68 s of processor time. Its live heap was 180 MB after an eighth of it, and 230 to 300 from a quarter on.

- **Literals** were already out of simple queries. `VaryingLiterals` does the same for unnamed statements of the extended protocol, in a block that has more than eight texts of one shape.
  Doing it always would lose what a constant proves, such as `LIMIT 1`. Doing it in the gateway would cost production.
- **A race** was counted by its text, so traced statements went through all the causes' bits. It is counted by shape.
- **Reading found a race between threads:** the stamping thread read a session's advisory-lock flag, which assembly sets some blocks ahead. Each transaction now has its own copy.

Wrong guesses:

- *The stamping thread is busy scanning tokens.* That was under a tenth. Its profile is flat, and the samples fall on the first read of each object that another core has made.
- *Threads fight over the card table.* `-XX:+UseCondCardMark` gave 4.1 to 4.4, so nothing.
- *It suffers from sharing a core.* With one to itself it took 4.3.

## The floor

**The goal is missed, by a factor of about three.** No stop of that size was run. The sum for 32 cores, by extrapolation:

| Part | µs a request | 180 million |
|---|---|---|
| Stamping, beside which all else in the pipeline runs | 2.7 | 8 minutes |
| Passes before it: shapes, and row changes backward, of which 0.25 is on one thread | 0.4 | 1 minute |
| Collections: 1.3 on 4 cores | 0.2 | 0.5 minutes |
| `plan`: 6 in warm planners, over all cores | 0.2 | 0.5 minutes |

The parallel work is 14 µs, or 0.45 on 32 cores, so processors would allow the goal. Cache misses do not. A statement is a graph of some 30 objects, and 1 µs pays for about ten misses.
Both serial threads would have to read flat arrays that assembly fills, and every rule of the order reads those objects today.

Ordering while the capture records would hide the time, and was not built. A footprint now rests on the whole capture: on the last catalog, on which shapes are common, and on all row changes, read backward.
Each would have to become a function of the past alone.

A stop of 3,000 requests takes 5 s under a profiler, and its plan 2 s. A second goes to starting, one to the digests, and the rest to cold code, with no part above 0.5 s. That was left.

## A killed stop

A stop used to write its blocks under a random name, and cut them by a timer. So no two stops wrote the same bytes, and a killed one's blocks stayed for as long as the capture.
Blocks are now cut by count and named for their bytes, and so is the seal. A stop that was killed at 40% had written 43 MB, and the next one added only the rest of the 92. The seal's name was the same in every round, cold or warm, pinned or not.

**The next stop still orders from the first block.** The options:

| Option | Why not |
|---|---|
| Save the pass's state | It is the open transactions, the events and callbacks that wait on them, and some thirty trackers. A field that a checkpoint forgets gives a wrong capture, silently. |
| Skip the encoding of blocks that are stored | It saves a fifth of the processor time and none of the serial time, and trusts two runs to agree without comparing them. |
| Order on a planner, which outlives the command | That covers no crash, and moves the stop's reads of production to a node. |

So raw blocks cannot go before the order is agreed. Until then a recorder holds 82 bytes a request of them, and 57 of the capture.
