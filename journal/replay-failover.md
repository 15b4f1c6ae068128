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
