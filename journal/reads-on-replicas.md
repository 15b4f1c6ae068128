# Reads on replicas

## The problem

A standby shows a prefix of the log. The primary shows commits in the order in which they leave its list of running transactions, which is nearly the same order, but not quite.
A replay has one server and one order of commits, and has to serve both. [The internals](../docs/internals/postgres-replicas.md) say how it works now.

## Which order

| Option | Verdict |
|---|---|
| The log's order for all | Lost. The primary's reads, which are exact today, would pay for every inversion, even where no replica looked. |
| The primary's order for all, with a doubt at each inversion | Lost. Most inversions are seen by nobody on the primary, so an exact answer exists. |
| Run the replica's read inside the committer's transaction | Lost. It would have that session's settings and role, and serves one early commit only. |
| Reorder finished steps | Lost. Stamping has by then derived edges, doubts and cuts from the first order. |
| **Hold the events, and move a commit ahead when a replica's statement needs it and nothing between could tell** | Chosen. It happens ahead of stamping, so the graph, slices and followers know nothing of replicas. |

## How rare doubt is

One run each, with a primary, two standbys, the gateways and the load on one shared machine. The servers had 4 cores together. More cores and slower disks may give more inversions; that is not measured.

| Load, flat out | Requests | Undecidable | Replicas' snapshots in doubt |
|---|---|---|---|
| `orders`, 16 sessions, `fsync` off | 26,285 | 0 | 0 |
| pgbench at scale 4, 8 writers, `fsync` on. The replicas read the hot rows, their sums, and reports under REPEATABLE READ. | 74,540 | 0 | 0 of 45,700 |

In the second, 47 commits had to move into the log's order, and all could. 93 of 43,173 reads under READ COMMITTED and 77 of 2,527 transactions under REPEATABLE READ had several places, which the replay searched.
Two earlier runs had 1.0 and 1.4% of their requests in doubt. They lacked the search under REPEATABLE READ, and had the wrong lower bound that is named below.

## Lag

Holding a lagging replica's past in the orderer would cost memory by the minute. So the replica's stream is dated by the primary's clock at its LSN, and the primary's blocks wait on the recorders, as for any slow stream.
The bound of 10 minutes keeps a dead replica from holding a follower for ever.

One run by hand paused two standbys together, one for 3 minutes and one for 11, in a capture of 208,401 requests. It had no mismatch, and all reads of the first were exact.
Of the second's 20,000 or so, the last minute's 1,795 were in doubt, and 1,762 of those were undecidable.

## What was wrong at first

| Guess | What happened |
|---|---|
| A failure can be placed by its time. | A Parse that failed just after a `DROP` gave a false mismatch. Records now wait for the gateway's next poll, whose LSN bounds them. |
| A stream's clock may stop where its replica stops. | A paused replica's reads then pile up in the orderer. The clock runs up to a second ahead, and ticks say where the replica is. |
| A transaction's lower bound can be computed when it ends. | The commits had passed by then, and 176 of 750 transactions were in doubt for nothing. |
| A read can be bound a second time to pin its snapshot, as on the primary. | A conflict with recovery could then end the session instead of the query. That would change what a client gets, so replicas have none of it. |

## Open

- An aggregate on the primary and one on a replica that saw an inversion both ways. No single order has both, and the replica's is in doubt.
- Under REPEATABLE READ each query may fit another of the candidate snapshots. A change that only makes them disagree among those few would pass.
- Reads from before a lagging replica has replayed the base are left out. The base would have to be older.
- In that run the live order was still 657 s behind, past the bound. With one paused standby and the bound set to 10 s, it stayed at 16 s.
  The likely cause, from the code alone: the first standby's ticks jump by 3 minutes where it caught up, and `ReplicaMerge.advance` holds the primary's events in memory until the horizon has crossed that jump.
  Once the horizon is past a tick, the next tick should do as the bound.
- A lag of over 10 minutes has no automatic test, and nothing has run on separate machines.
