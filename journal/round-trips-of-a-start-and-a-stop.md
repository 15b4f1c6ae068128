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
