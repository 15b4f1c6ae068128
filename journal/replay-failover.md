# Losing the sequencer during a replay

## Problem

The gate runs in the test store's sequencer, so losing that machine loses both. The target for the longest stall is 2 s.

## The waits that were removed

These were found by reading, and were not timed apart.

| Wait | Was | Now |
|---|---|---|
| The coordinator gives a silent gate up | 10 s, or 1.5 s for a closed port | It reports its progress to the store every 50 ms. The new sequencer refuses that, which ends the attempt. |
| It asks all gates which can join | 1 s for the lost one | It stops at the first that can, since only the sequencer can. |
| It deals no lane out until every agent has answered | 1 s if an agent was on the lost machine | 0.3 s in a later attempt |
| Polls of a run that is not young | 100 ms for each link of the chain | A young attempt polls as often as a young run. |

In the simulator, where work takes no time, `LostMachineTest` then had stalls of 0.8 to 1.2 s for a sequencer, and 0.1 s for a follower.
In the logs of real nodes, the next gate had joined 0.14 to 0.17 s after the election, and the agents had their lanes 0.1 s later.

## What is left is a cold JVM

`bench/replay-faults 2000000 … --rows 2000`, on 32 cores with a load average of about 45 from other work:

| Fault | Longest stall |
|---|---|
| A follower killed, paused | 168 and 164 ms |
| The sequencer killed, paused | 2,651 and 2,782 ms: **missed** |

A stall lasts until the new attempt has passed the old one's front. It has to repeat what the warm sequencer did since the last confirmed marks,
and a cold one runs only 2,000 to 9,000 requests in its first second, and 9,000 to 25,000 in its next.

The same start makes a paced run late. These are runs of 200,000 requests at speed 1 on new nodes, with a load average of 58 to 73.

| | p99.9 behind schedule, ms |
|---|---|
| As it is | 1,662 and 1,146 |
| The class cache has the profiles of a rehearsed replay (3530294) | 880, 1,908 and 2,588, the last with a log of collections |
| That, and `-XX:+AlwaysPreTouch` | 1,343 |
| That rehearsal, and the experimental `-XX:+AOTCompileEagerly` | 933 |
| That rehearsal, and the quick compiler only | 618 |

The first guess was a long first collection. The longest was 283 ms, so it is a small part. No flag comes near 20 ms, and the rehearsal gained nothing
that showed through the noise, for 4 s more in each build. It was taken back.

Not built: a warm-up in each voter's own process, on a store of its own, before the clock starts. It is the only way that we see to either target.

A new attempt counts no request as due before the attempt began. So the report's lateness leaves out the outage itself. The longest stall has it.

## The simulation

Each loop now runs by itself ([simulator.md](simulator.md)), and seeds draw the number of loops, the size of the caches and async commits.

| Sweep | Found |
|---|---|
| 700 seeds | A follower that caught up held 3 MB of entries in a heap of 2 MiB. The sequencer now sends at most an eighth of a heap ahead. |
| 3,000 seeds after that: 7,257 runs, with 2,892 further attempts, 971 of them with async commits | Nothing |
| 2,000 more on 83fd630, with 4,823 runs | Nothing |

| Mutant | First seed that fails |
|---|---|
| `cache-fill`: a fill replaces the versions that overtook it | 1 |
| `gateway-cache`, `unlogged-snapshot`, `local-repeat` | 2 |
| `async-snapshot` | 4 |
| `cache-eviction`: an uncommitted version is evicted | 9 |
| `fencing`, which now also breaks the fence of the sequencer's own loops | 24 |
| `local-lease` | 36 |
| The cache ignores that a table was emptied | None of 150. It was not kept. `RowCacheTest` catches it, in four of its five cases. |
| A mark is confirmed before the queued snapshots are logged | None of 150. It was not kept. Any commit that such a snapshot must not see logs it first, so losing it may be harmless. |

## Where the stall goes

The target became 1 s, and **it is missed**. `bench/replay-faults` now prints when the election ended, and when the new sequencer had run so many requests. These are kills in
`1500000 … --rows 2000`, on one idle virtual machine of 8 cores. `--warm` first lets every voter run a part of a replay. Three runs each, cold after warm and not alternating.

| ms after the kill | Cold | Warm |
|---|---|---|
| Elected | 370, 380, 397 | 394, 389, 388 |
| First request | 722, 658, 630 | 550, 532, 554 |
| 1,000 requests | 960, 863, 879 | 719, 710, 607 |
| 10,000 | 1,088, 1,012, 969 | 821, 810, 717 |
| **Longest stall** | **1,225, 1,124, 1,241** | **820, 1,113, 879** |

The election is the promise of 300 ms and a few ticks. Cold code costs about 0.3 s here, most of it before the thousandth request, and 10,000 to 30,000 requests are repeated.
Two slower machines had 1.4 to 2.3 s, and later runs on this one 1.4 to 1.5 s. With 4 million requests on the full 10 million rows, kills took 1.6 to 2.1 s. A paused sequencer adds 0.6 s
[by choice](sequencer-failover.md#not-for-the-test-store), and took 2.3 s. No run had the full 180 million requests.

| Tried | Longest stall, ms | Kept |
|---|---|---|
| A replay rehearsed for the class cache (e882341), on a slower machine | 2,289, 1,895, 1,425 against 1,991, 1,662, 1,976 | It gains nothing here that shows. |
| Agents polled every 25 ms and not 100, so that less is repeated (3196ee6); alternating | 1,280, 1,511, 1,405 against 1,408, 1,436, 1,546 | No |
| The same on two slower machines, whose hosts took some time | 1,801, 1,491, 1,710 against 1,515, 2,058, 1,918; and 1,631, 1,647, 1,766 against 2,174, 1,960 | |

Quicker polls gain 0.1 to 0.3 s. But with them, one seed of the simulation, with heaps of 2 MiB, lost a snapshot in every try, and it passed without them. The cause was
[in production's cache](gateway-cache.md#reads-that-no-replay-could-repeat), and the polls only exposed it.

So a warm-up in the followers would bring a kill to about 0.9 s, and no further. It is still not built: it needs a whole small cluster inside a node, and cores that a running replay may want.
Below that, the promise itself would have to shrink.
