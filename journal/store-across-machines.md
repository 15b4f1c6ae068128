# The store's targets, measured again

## The questions

One machine of 32 cores is half filled by one test store. It also makes 500 agents compete with the sequencer, and cannot cut a voter's power. That leaves:

1. Do slices on 16 machines give the verdict on 180 million requests in 60 s? If not, where does the time go?
2. Does a stall stay under 2 s with 500 agents, once they do not share the sequencer's cores?
3. Does it when the sequencer is lost, with each voter on its own machine? Is p99.9 lateness under 20 ms there?

Two more needed only one machine: is a whole replay slower than at a14b607, and how does the time to verdict compare?

All runs are of 48062bfb, unless they name another commit. Every replay that ended was `consistent`. Nothing was changed for speed.

## A whole replay is no slower

The manual had 3.2 to 8.7 times the floor, where a14b607 was said to take 2.8 to 4.5. **That was no regression.** The 8.7 was [one traced run on a busy host](store-critical-path.md).
Here the two builds took turns at `bench/roofline WORKLOAD REQUESTS --rounds 2`, on 32 idle cores. A bare commit took 0.34 to 0.55 ms.

| | Build | Seconds on new nodes | Warm | Warm, over the floor |
|---|---|---|---|---|
| hot-row, 3 million | a14b607 | 10.7, 12.4, 9.1 | 8.1, 7.3, 7.5 | 3.5, 3.5, 4.1 |
| | 48062bfb | 8.8, 13.1, 8.4 | 7.2, 8.6, 7.0 | 3.7, 3.7, 3.5 |
| hot-table, 1.2 million | a14b607 | 6.6, 8.1, 7.5 | 5.1, 5.9, 4.7 | 3.2, 2.8, 2.6 |
| | 48062bfb | 6.2, 6.7, 6.4 | 5.0, 5.0, 5.2 | 2.7, 2.7, 3.1 |
| hot-write, 1.2 million | a14b607 | 9.7, 8.7, 8.9 | 7.4, 7.6, 7.3 | 2.8, 2.7, 2.4 |
| | 48062bfb | 8.0, 8.8, 7.8 | 6.5, 7.0, 6.5 | 2.3, 2.4, 2.4 |

Only hot-write's warm runs gain more than runs differ: a tenth, with 11,800 entries in the log where there were 15,800. That fits the change by which a lost commit begins no sync.
The replay loops take 6 to 21% more processor time, probably since they poll for longer, and the other two workloads show no gain for it.

**1.5 times the floor is still missed.** Of hot-row's 7.2 s, 2.0 are the floor, about 1.9 are entries that are slower than a bare commit, and 3.3 lie between the chain's commits. hot-table has 1.9, 1.4 and 1.7, and hot-write 2.9, 1.2 and 2.5.

## Time to verdict

`bench/verdict hot-row 5000000`, in seconds. The builds of each row took turns.

| Earlier build | Its runs | 48062bfb |
|---|---|---|
| c3013e7 | 76.1, 56.1, 57.8 | 24.6, 25.5, 24.9 |
| a14b607 | 26.3, 26.3 | 26.7, 24.5 |

The second row lacks one run of each build. They came last in the series' two slowest turns, and our limit on a turn's time cut them off.

## The machines

Each had 8 virtual cores and 32 GB, on shared hosts. A TCP connect took 1.6 to 3.9 ms, and a sync 0.2 to 0.7 ms. Over a run, hosts took from 0 to 2.7 cores of a machine away.
The machines that gave 117 s were about 1 ms apart, with syncs of 0.1 to 0.4 ms.

## 1. Slices: missed

`replay --speed max --slices 100`, on new nodes and with no plan. hot-table was left out, since the recorders' disks had no room for a third capture. The parts are means over the 16 databases.

| Seconds | hot-row | hot-row again | hot-write |
|---|---|---|---|
| Until a database's first slice | 43 | 47 | 42 |
| *of which until the plan's draft* | 30 | 25 | 28 |
| What that slice takes more than a later one | 13 | 21 | 25 |
| Before each slice's first request, further restores included | 15 | 13 | 13 |
| The rest of the replay | 106 | 97 | 190 |
| After a database's last finished slice | 24 | 23 | 67 |
| **Verdict** | **201** | **201** | **337** |
| At 32f8580, on the earlier machines | 117 | | 188 |
| A slice on the fastest and the slowest machine, as medians | 13 and 33 | 12 and 68 | 23 and 58 |

The fastest machines, whose hosts took nothing, made 150,000 and 79,000 requests a second with the pauses between slices. The earlier ones made 170,000 and 90,000. So uneven hosts explain much of the loss.
**No earlier build ran on these machines,** so a regression is not ruled out, above all before the first slice.

What stands in the way of 60 s is more than the fixed costs. Sixteen of the fastest machines would need 74 s for hot-row's slices alone, and 143 s for hot-write's.
With warm nodes, a stored plan and `--async-commit`, hot-row still took 135 s.

Leads, none tried:

- A slice that follows its predecessor on a quiet machine waited 0.8 to 2.5 s for its first request. It could be prepared while the last one ends.
- The plan is stored until about 95 s, beside the first slices and from the same machines.
- A slow machine's last slice can only be raced from its start. Splitting its rest would shorten the end.

## 2. 500 agents: met, after a slow start

6 million requests of hot-row ran whole. Each voter had a machine, and the agents shared three more. On each of those, one agent was killed or paused every 5 s.

| | Agents that held lanes | Killed, paused | Until the first request | Longest stall |
|---|---|---|---|---|
| New nodes | 494 | 9, 8 | 22 s | 0.35 s |
| The same nodes again | 486 | 21, 21 | 6 s | 0.29 s |

The wait for the first request is no stall by the report's measure, since the clock has not started. With two agents it is 2 s.

The first run is not a clean one. By a slip in our script, only 135 agents were up shortly before it began, and the others were still starting. Its sequencer also gave way on a crowded host, before the first request.
A repeat was to wait until `status` listed all 500 as running. It ran out of time four minutes after all had logged that they served. We did not keep that output, and do not know whether the script or `status` was at fault.

The run with 500 agents on one machine, which had 2.2 s, was not repeated.

## 3. A lost sequencer: missed

1.5 million requests of hot-row on the full base, flat out, with each voter on its own machine and new nodes for each run. The fault came after a third. No power was cut after all: a pause stood in for a silent loss.

| ms after the fault | Killed | Paused |
|---|---|---|
| Elected | 443, 454, 381 | 1,003, 1,000 |
| First request | 879, 962, 1,124 | 1,924, 2,038 |
| 1,000 requests | 1,170, 1,493, 2,027 | 2,437, 2,562 |
| 10,000 | 1,486, 1,960, 2,473 | 2,668, 2,963 |
| 30,000 | 2,148, 2,786, 3,180 | 3,085, 3,578 |
| **Longest stall** | **1,931, 2,482, 2,934** | **3,027, 3,595** |

After a kill, over half of the stall comes after the first request: a cold JVM repeats 20,000 to 30,000 requests. [Warm followers and quicker polls](replay-failover.md#where-the-stall-goes) remain the leads.
After a pause, the step from the election to the first request also takes about 0.4 s longer than after a kill. We did not find out why.

## Lateness at speed 1: missed

| hot-row, ms behind schedule | p50 | p99 | p99.9 |
|---|---|---|---|
| One machine, new nodes, 10 s | 0.005 or less | 145, 157, 114 | 205, 215, 156 |
| A machine for each voter, new nodes, 60 s | 0.003 | 514 | 614 |
| The same nodes again | 0.002 | 111 | 305 |

The first row is `bench/replay hot-row 250000 --replay="--speed 1"`. Lateness is not reported by the second, so the causes are inferred from the other two runs' rates and logs.

- **The start.** New nodes ran 14, 32 and 32 thousand requests in their first three seconds, and then kept to 25. Warm ones ran 21, 27 and 27. We had blamed cold code alone, but half of the p99.9 stays on warm nodes. Each attempt's empty row cache is the next suspect.
- **Collections.** The busiest voter pauses for 10 to 30 ms about every 4 s. In the first run, the parts beyond 20 ms add up to 0.07% of the time. So a perfect start would leave little room.
