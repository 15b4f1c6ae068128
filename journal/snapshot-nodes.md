# Slow reads must not hold up writers

## The problem

A commit follows every earlier read of what it writes, and the next read follows that commit. So reports that overlapped in production
ran one after another. `bench/postgres-reports` has three clients whose reports overlap 300 updates a second:

| Reports of | Build | Production | Replay at speed 1 | Behind schedule: median, p99 |
|---|---|---|---|---|
| 3 s | before | 20.1 s | 56.0 s | 23 s, 38 s |
| 3 s | with snapshot nodes | 20.1 s | 20.9 s | 0.2 ms, 12 ms |
| 5 ms of sleep and a scan | before | 9.7 s | 15.3 s | 3.4 s, 5.1 s |
| 5 ms of sleep and a scan | with snapshot nodes | 8.9 s | 9.7 s | 2.8 ms, 96 ms |

One run each, on a machine with a load of 40. The second pair shows that the length of a read does not matter: any reads that overlap each other and
a commit form the same queue.

## Decisions

Only the chosen side of each was built.

**The capture marks the read.** The planner could apply the rule itself, and old captures would gain too. But the ordering stage reads only a block's stamps, and durations
lie in its bodies, which would nearly treble what that stage fetches. Plans of old captures would also change, and a run's lost plan must come out the same again.
And only the back end knows whether a query rests on one snapshot. A spare value in the request's flags carries the mark.

**The rule is 10 ms, or 1 ms for a range.** One limit of 10 ms would have left the second pair above to chance. One of 1 ms would split every read of a
production that is a network away, for no gain. The limits were not tuned.

**A snapshot node shares its request's step.** Join nodes are steps in lanes of their own, but a snapshot is taken on its session's connection. So the step has a flag,
and an edge names its snapshot by the negated position. Pages kept their format, and a plan with no slow read kept its bytes.

**Progress counts in ranks.** A session's nodes are ordered as snapshot, request, next snapshot. The filter for inter-session-transitive edges needs that too. A session that
follows a snapshot for a commit must still get an edge from the whole read for its later `TRUNCATE`.

**`graph` lists the edge from the session's previous request.** Dropped edges rely on session order, and a reader of the listing cannot tell a snapshot node's session.

**Queries that may be asked again are not split.** To judge ties, a replay sends a second query and expects the same rows. Under READ COMMITTED that holds only while
later commits wait. Running the pair in REPEATABLE READ would change what is tested.

## What tests found

- I took it that a schema change meets a reader only at a schema object. A property test found the exception at seed 35: a read of every table meets the change of one
  table only at the database's cell. That cell now counts as a schema if any single table's schema changes.
- The history checker demanded that a read finish before a commit that it missed starts. It now demands that of the snapshot, whose time is recorded where the database
  reports it. The mutant `snapshot-node` finishes the node as the read is sent, and the simulation catches it at seed 9.
