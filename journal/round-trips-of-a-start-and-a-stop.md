# The round trips of a start and a stop

## Problem

On separate machines a stop took 33 to 51 s, of which 16 were not traced, and a start 37 s. We put the command 25 ms from everything else, with `bench/delay.py`, and sampled its stacks.
Each figure in the first table is one run on four busy cores, with 400 tables of 47 MB in all.

| Seconds | Before | After | Why |
|---|---|---|---|
| The stop's scan | 66 | 1.9 | Each table took about 15 round trips, six of them on the one session that all readers share. |
| The rest of the stop | 16 | about the same | Some 300 round trips: eleven agreements, the catalog, and four sets of three logins. Two of those sets are now one login. |
| The start's scan | not timed | 2.0 | |
| `pg_dump` | 24 | 24 | It locks each table, and reads each sequence, by a query of its own. |
| The trial restore | 82 | not timed alone | `pg_restore` waits for each object. |
| The whole start | 123, with the new scan | 57, under load | |

## Decisions

| Question | Chosen | Against |
|---|---|---|
| Fewer trips for small tables | One query for up to 50 with the same owners and no code to plan. They have the same rivals, so [a check](code-made-behind-the-snapshot.md) is as close to its query as before. Any trouble sends them through one by one. | A checking session for each reader would double the connections, and leave 15 trips a table. |
| Copying such tables | One `COPY` of records as text, which the client takes apart. Both forms use the types' output functions. | A cast of each column to text can run a user's code. The driver cannot pipeline `COPY`. |
| The trial restore | Only the entries with three words in a row that no earlier one has, names aside, and what those depend on. If that fails, all are tried, so it refuses nothing new. | Sending the dump's script in large queries would run comments that hold users' names as the test server's administrator. |
| A large database's scan | A planner adopts the stop's snapshot, as from 256 MB. A lost planner costs what a killed stop did: the digests are then worked out from the row changes. | The scan grows with the rows that the window inserts, so no stop that waits for it is flat. |
| The search for bypassing writes | After each segment the WAL's parts are stored again, without what is recorded. That is sound at any moment, since an ID never stops being recorded. | Judging by segment needs the last catalog and the last snapshot. |

The search had read about 2,200 parts twice at the full size, four at a time. It now reads one sifted part, and the last few.

## What still grows

This is from reading the code, and none of it showed in windows of a few minutes. The stop lists the capture's keys about six times, and writes the seal and the list of what a salvage needs: some 45,000 keys at the full size.
The empty places and the recorded IDs are saved whole, at about a bit each.

## Measured

`bench/postgres-ends`, under load, at 531c9353 and 766105a2 in turn. Three rigs ran side by side on an idle 32-core machine, three times, with 125 s for each. These captures were not replayed.

| Rig | Start before, s | After | Stop before | After | Plan after |
|---|---|---|---|---|---|
| `2 --more-tables 1600 --rows 1000 --rate 200 --clients 8`, 8 cores | 52.9, 48.8, 50.0 | 13.3, 15.1, 15.2 | 31.8, 30.1, 30.5 | 9.6, 10.8, 11.5 | 1.6 to 2.1 |
| `2 --clients 6000 --rate 8000`, 16 cores | 56.2, 58.3, one cut off | 36.1, 37.9, 38.7 | 28.6, 29.1 | 16.2, 16.7, 16.5 | 3.0 to 3.1 |
| `15 --round-trip 3 --rate 5000 --clients 200`, 8 cores | all cut off | 37.4, 44.2, 59.5 | | 22.9, 20.7, 21.4 | 2.9 to 3.5 |

**The start misses its 15 s with 6,000 sessions.** By the count of recorded requests, about 30 s of it pass before the recording begins, in both builds. We did not trace them.
In the third rig the load went through the one-threaded relay too, so its real delay was probably far over 3 ms.

With `60 --round-trip 25 --rate 1000 --clients 60`, once, on four busy cores and before the scan moved to a planner, the stop took 27.7 s and the plan 4.4. The newest seam was 9 s old at the median and 23 at most, with one every 10 s.

## A start that gave up

A client that uses a second connection inside a short transaction cannot end it in a pause, and yet it looks young. So each pause failed. The last try now records early first, as it does for long transactions.
