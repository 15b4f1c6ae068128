# Bounding what the store keeps

## Problem

With 420 rows of 100 kB and heaps of 1 GiB, on real processes of the last release:

| Fault | Result |
|---|---|
| `capture start` paused in its copy | Two production nodes ran out of heap after 12,613 updates. |
| An election, and nothing else | The same, since nothing is collected for 30 s after one. |
| `replay` paused for 40 s | Two test nodes ran out of heap, and the run never ended. |

Each time a node died again after `reprise up`: it builds its rows from the same log, which told it to keep them all.

## Who gives up a snapshot

| Option | Outcome |
|---|---|
| The sequencer counts written bytes and logs a horizon | Not built. It cannot mend a log that is already written, it does not know what a write replaced, and so it would end snapshots for plain inserts. |
| Each shard counts for itself | Chosen. No stored byte changes, and a start from any log is bounded by the same code. |

A shard's horizon still has to reach the log, for two reasons. A checkpoint's images lack what the shard gave up, so each image carries its
shard's horizon, and the sequencer logs that first. And a transaction that wrote, idled past the limit and then committed could not be
repeated in a replay. So the sequencer asks the shards for their horizons five times a second, and such a commit fails.

We left the 30 s after an election alone. It only delays collection, and the limit covers that.

Four more things grew without a bound, or with one above the least heap: the ledger's conflict keys, the commits that a starting shard held while it
waited for a checkpoint's images, 384 MiB of unsynced log, and answers to a caller that does not read. They were found by reading.

## Slowing a replay

A limit on the bytes written past the saved marks is not enough. A session that only reads a cold table has no predecessors, so at full
speed the capture's last request can take its snapshot first, and pins the whole run.

| Option | Outcome |
|---|---|
| Treat settled commits as visible to every ticket, as PostgreSQL freezes rows | Not built. It would be exact, but other clients of the test store would silently lose snapshot isolation. |
| Store each commit's size in the capture | Not built. Old captures lack it, and a gateway sees only its own lanes. |
| Limit the lead by the bytes a request has written so far, from a slow start | Chosen. |

The estimate can be wrong. One of the first 1,200 seeds had sparse large writes, then dense ones, and lost a gateway: the repeated request's snapshot
was gone, and every attempt failed alike. Such a run now starts over. So does one that the last release left stuck.

## Results

The machine was shared, at load averages of 45 to 80.

| Check | Result |
|---|---|
| The three faults above | No node stopped, and no update of 14,000 to 20,000 failed. The paused replay was `consistent` in its first attempt. |
| This code on the data that the three left | Every node started, and production answered within 8 s. A fresh replay was `consistent`. |
| The simulator with `tools/mutants/history.patch` | A node runs out of heap at seed 18. |
| `tools/simulate 1 4000`, a third with small heaps | No failure. 214 seeds took a checkpoint in production, and 1,369 statements lost their snapshot. |
| `TransactionsUnderFaultsTest` once with a limit of 1,500 bytes, 800 seeds | About 10,000 snapshots were given up. 640 seeds ran to their checks, with no wrong read. The others ended at a repeated commit whose outcome could no longer be told. |
| 600,000 requests of `hot-row` at full speed, load average 75 to 100 | 12.8, 12.6 and 9.3 s before; 26.4, 9.1 and 9.2 s after, and 14.5 s on another new cluster. That is too noisy to show a small cost. |

## A sequencer that no gateway reaches

Its followers still heard it, so nothing replaced it: cut off by nftables, a commit failed after 30 s. Gateways already report to all three
voters, so a follower knows whether it could serve, and says so in its answer to each heartbeat. A report counts only if its gateway also
hears that voter, which covers one-way cuts. The same commit now took 5.3 s, and cutting off one gateway of two for 10 s caused no election.
