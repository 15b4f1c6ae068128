# The store's replicated log

## Problem

A confirmed commit must survive the loss of any one disk, and a node may come back with an old, empty or damaged one.
About a third of a replay's critical path is synced commits, and the simulator must be able to drive the code.

## Options

| Option | Evidence | Outcome |
|---|---|---|
| Ratis | A trial before this project took 3.9 ms a serial commit at its defaults, and it owns its threads. | Not tried again. |
| MicroRaft | Its page "Resiliency and Fault Tolerance" counts a restart with lost or corrupted state as a Byzantine failure, outside its guarantee. Its remedy is to remove the node and add a new one. That needs someone to know that the disk is wrong, and a rolled-back disk looks healthy. | Not built, so it was not timed. |
| Raft that distrusts its disk | About 1,300 lines, with the log files. | Chosen. |

To see whether the difference matters, we turned our two added rules off, which leaves plain Raft. It failed 13 of the 80
simulator runs that CI makes.

## The two rules

A restarted node may have forgotten votes and entries, and cannot tell.

- **Votes.** It asks both others for their terms before it does anything, and never votes in those terms. Without this, a
  paused old leader and a rolled-back node form a majority in a term that has ended.
- **Entries.** Its vote counts toward a majority of two only after it has caught up with a leader. Otherwise an election
  takes all three votes. That is what lets a whole cluster come back: at most one of the three disks is wrong, so the
  best of the three logs holds every commit.

The price is availability: with one voter down, a restart of a second stops the store until the first returns. Nothing
can do better, since the two that are up cannot prove that the third holds nothing more.

Reads use a lease that is a fifth shorter than a follower's promise ([sequencer-failover.md](sequencer-failover.md)). A read round would put a second round trip into
every snapshot. Timeouts count ticks of the loop, so that a node's own stall does not start an election.

## What the tests found

The first random runs found no bug in 2,920 seeded histories, nor did 5,000 after later changes. That says little until the tests are shown to bite. So we broke
the code on purpose and ran CI's 80 histories:

| Broken | Histories that failed |
|---|---|
| No syncs | 78 |
| Clients' snapshots not held | 40 |
| A repeated commit not recognised | 14 |
| Both rules above off | 13 |
| A restarted voter trusted at once | 11 |
| Commit on the leader's disk alone | 3 |
| No lease | 0 |
| Terms not asked for after a start | 0 |
| A deposed sequencer keeps decisions that were dropped | 0 |

The last three need a client stranded with an old leader, or that leader's later return, which the random faults did not
make. Each now has a scenario in `StoreScenariosTest` that fails with the break in place. The first version of the third
scenario passed with the break: it took the old leader, which had not yet resigned, for a re-elected one.
