# Several servers follow a capture

## The problem

One server of 8 cores replayed about 19,000 requests a second of `orders`, and the full-size production sends 25,000. A follower also started over when its test machine was lost.

## Options

| Option | Why not |
|---|---|
| Let a slice grow, as a whole follower's plan does | Its end, what crosses that and its expected rows would all change under it. Not built. |
| Give each server some of the sessions | They share rows. |
| **Take the published segments for a stopped capture, and run an ordinary slice of that** | |

A slice begins only once all of it is published. So it needs none of [a follower's premises](following-on-postgres.md), and the code is that of a stored capture.
The price is lag: a slice's own length, then its replay, and its edges.

## What a prefix does not know

| Unknown until later | Answer |
|---|---|
| A transaction was indexed at its session's next step, so an idle session held the index back. | Each pause ends those whose steps all have places. |
| A pin can reach back without limit. | Cuts are checked with each segment. The two slices at a forbidden one become one, and their tries count for nothing. What a session holds now pins provisionally, so this is rare. |
| The stop's doubts, later taints, and whether the row changes lead to production's last rows | Slices with regressions are held against those after the stop. One that matched needs none of them. |
| Production's notifications | A slice saves the hashes that it heard, and the last one compares them all. |
| The requests of a schema change, which later slices run again | Only a stopped capture gives them, so the rest waits for the stop. |

## How long a slice is

A fixed length is too short if the edges are dear, and too long if they are cheap. So a free database takes all that is published, and slices grow by themselves until the servers keep up.
A backlog is shared, and so is what the stop leaves.

A database has usually run into the next slice, and cannot take that. So two must alternate, and a lone one restores for each slice.
An idle one loads only up to the oldest unfinished slice. At first it went to the newest cut, and so could take no lost slice over.

## What it gave

One run each, of `orders`. Both had [second tries that were not needed](going-on-between-slices.md#second-tries), which have been changed since.

| Where | Requests a second | Lost on purpose | Behind production | From the stop's start to the verdict |
|---|---|---|---|---|
| 4 servers and all else on one machine of 32 cores | 16,300 | a test gateway | 57 s at first, then 22 to 25 | 22 s, of which the stop took 8. `consistent`. |
| 8 servers across machines, on 6b4b1a34 | 9,100 | a test machine, a planner, all recorders, and the network | 20 to 55 s | 45 s, of which the stop took 27. No mismatch, and one write was undecidable. |

A slice's edges took 5 to 7 s. No capture of 25,000 requests a second has been followed.

## What is left

- A transaction that stays open holds every later cut back, even a reader that a whole follower takes in parts.
- With no idle database, a lost slice costs a restore and a load of all before it.
- A slice whose rows differ cannot be gone on from. If all do, each loads the capture from its start.
- There is no verdict before production's scan.
