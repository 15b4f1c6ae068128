# Planning by segment, and following a capture

## The problem

A plan needed the whole capture: its survey, its equal chunks and its sessions' last requests. A run embedded a finished plan. So neither could begin before the stop,
though the order is now published every 10 s.

## What joins two segments

| Option | A slow write at a seam | Outcome |
|---|---|---|
| One join between neighbours | Stalls every session until it ends. That would also hit each later paced replay of the stored capture, at every seam. | Not built. A run with thousands of sessions has such a write at most seams. |
| A horizon from the coordinator, two segments back | No stall, but a slow read holds it though it has its snapshot. `graph` and traces would lack the order. | Not built |
| Carry each object's last phases from segment to segment | No stall at all | Not built. The state grows with the rows written, the survey would have to assume every use, and segments could not be planned side by side. |
| **Exact edges to the segment before, and a fence two back** | No stall unless it outlasts the whole next segment | Chosen |

A task scans the chunk before once more, and keeps no state. It runs the five existing stages in memory, so the dispatcher, the repair and all readers stayed as they were.

Two things were not obvious:

- A job relies on its neighbour's plan for the order among the neighbour's own requests. So a pair's order must not depend on the rest of the survey.
  It did in one place: a slow read of every table was followed whole only if some third request changed a schema. Plans by segment have an object for that, and whole plans keep their bytes.
- A fence that followed whole slow reads would stall behind any report. So there are two: the second follows those reads, and only schema changes wait for it.

A join inside the chunk before is put off, so that no edge names a node that another job may not have made. A mutant without that passes every test:
the neighbour seems always to make the same join. That is not proved, so the code stays.

## Figures

All on four cores of a busy machine, and one run each unless a range is given.

The planner's processor time in the simulator, on one thread, with the stored plan and its critical path. Each request has two random rows. The ranges are of three warm runs.

| Capture | By segment | Whole, in 4 chunks |
|---|---|---|
| 600,000 requests, 400 sessions, 4 segments | 1.31 to 1.33 s, a path of 1,647 | 1.14 to 1.26 s, a path of 1,647 |
| 20,000 requests, 20 sessions, 200 segments | 2.7 to 4.3 ms a segment, a path of 1,272 | 0.05 to 0.1 s, a path of 1,068 |

Segments of 100 requests have 8,290 edges where the whole plan has 96, since each session meets each fence. The large ones have fewer than the whole plan: 48,714 against 68,775.

On PostgreSQL, `pgbench` at 150 transactions a second for 36 s, in segments of 5 s. One more session updates a table of its own, slowly.

| The slow session | Plan | Lateness at production's pace: p99, worst | Flat out |
|---|---|---|---|
| 3 s each, without a pause, so that one crosses nearly every seam | by segment | 4.0 ms, 20 ms | 34.3 s |
| | whole | 5.6 ms, 23 ms | 33.5 s |
| one of 16 s | by segment | 15.9 ms, 56 ms | 19.6 s |
| | whole | 3.6 ms, 56 ms | 16.6 s |

We expected the write of 16 s to stall the paced run for seconds. It did not: the order is not published past an open writer, so its segment grew to hold all of it.
Flat out, later segments wait for it, where the whole plan runs them beside it. The plan by segment ran first each time, on colder nodes. Its higher p99 is not explained.

## Waiting for a segment

A lane with no step in the chunks so far must not count as starved, and its mark must move, or the run stops 4 million requests later. The first idea was a third answer for a page,
"not yet", with a position, in the agent, the exchange and the gate. Instead the agent ends each chunk of each lane with a join that has no edges. The horizon holds it back like any step.
The gate changed in two lines, and the coordinator has one chore more.

The price is 1,024 lanes for any number of sessions. At first each empty lane's wait for its next placeholder counted as the replayer's time, and the report blamed the replayer.

When all that was admitted has run, the pacer is held as for a pause. So a late segment makes no request late, and a paced follower falls back just as far as the slowest segment needs.

`--follow` runs flat out by default. At production's pace a follower stays behind by its restore's time for good, and so does the verdict.

## Starting over

A withdrawn order's request IDs mean nothing in the next one, so the run is deleted and another begins. A follower on PostgreSQL that loses its sessions does the same, since cuts are stored only at the stop.
It does not if it has found a mismatch, which the deletion would hide.

## The store

Its gateways stamp as they record, so the stop has nothing to order, and no capture pays for segments unless a run follows it. That command asks each gateway for a horizon and its blocks.
Publishers choose their seams, so they agree on each segment, and the stop ends the list with an empty one.

A horizon can be wrong: a gateway may be missing from the command's cluster file. So the complete capture is checked against each segment, from the blocks' key ranges alone. That check serves both back ends.

The first horizon never moved. A description outside a transaction takes a snapshot and lets it go, and the next snapshot overwrote its hold.

## Open

- A write that outlasts the next chunk stalls other sessions: flat out, on a slower test server, or where its segment has several chunks. The task could carry such requests along as sources, and leave them out of the fence.
- Without a follower, the critical path is still one pass over the whole graph after the stop: [reckoned at 5 to 14 s](planning-across-machines.md) for 180 million requests.
- A dead planner's share waits for a command.
- One test server follows. Several cannot take stretches in turn.
