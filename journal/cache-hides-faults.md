# A cache that hid the shards' faults

## The problem

The replay's row cache gets every commit from the log. A row that the replay has written is therefore never read from a shard, and a row that it only reads is
read once, by another call than a client's. A shard that served stale rows would have passed.

The planted faults seemed to prove otherwise, but they lived in the shards, and the cache sent to the shards exactly those reads that a fault might strike. So the
demonstration tested a path that no real fault gets.

## Where to plant

| Option | Result |
|---|---|
| In the shards, with no routing | Whether a fault shows would depend on what the cache holds, and so on timing. Reruns would not bring a mismatch back, and the fault tests compare runs by their exact mismatches. |
| In both the cache and the shards | Two read paths would know of it. |
| Above both, on the answers | Chosen: `FaultInjector`. Each read takes its usual way first. The shards no longer even receive the fault. |

A planted fault now proves only that comparing and reporting work. Mutants prove the rest. One thing was lost: a planted stale read no longer brings a deleted row
back in a scan, since the injector sees only the rows that came.

## How to test the shards

| Option | Result |
|---|---|
| Check hits in the background, in batches | Off the critical path. But the request has been judged by then, so a difference would need its own way into the verdict, and would have no path. |
| Send a sample of reads to the shards, and use their answer | Chosen. A wrong answer is an ordinary mismatch. |

A fixed rate is wrong at one end or the other. One in 1,024 gives a replay of 2,000 requests one sample. One in 8 would put a round trip into every third step of a
critical path that has about three reads a commit. So the gap grows with a loop's reads, from 8 to 1,024, which it reaches after 262,144 reads.
By that rule a replay of 180 million requests sends about 0.1% of its reads to the shards. That figure is computed. In a run of 5 million, where the sample is still dense, it [costs about 5%](gate-loops.md).

Three mutants put real faults on the test side alone: a shard that reads four commits early, a shard that reads its newest version, and a cache that misses a commit in
sixteen. The simulation fails at seed 1 for each. For the last two it is the replay that reports mismatches. For the first, the replay's wrong final rows are what the checker names first.

A fault that strikes one row once can still be missed, if that read was served by the cache. It would not have reached a client of that cache either.

Sending every read to the shards was tried later. On four busy cores, 300,000 requests of `hot-row` took 6.1 and 6.6 s in place of 5.5 and 5.2, and a cluster's first replay 12 and 15 s in place of 10 and 8. There the cores were the limit.
On idle cores it puts a round trip into each read of the critical path, which is what the cache is for, and that was not measured. So the sample stays, and the bug is open. [Checking every hit in the background](bug-cache-hides-one-wrong-read.md) later closed it.

## A wrong captured row

The hash of a captured commit covered its keys, and the final digests covered the last values. A wrong value that was later overwritten passed both, and a slice
that began between the two would have mismatched. The slice before cannot settle it: its difference at the cut looks the same as a lost write. So the
hash now covers the values, taken from the write set and not from its encoding, on the loop that writes the capture. That made row changes version 2.
