# What a slice means

## Problem

With production's rows at any cut, a stretch of a capture can run by itself. But transactions span cuts. At 6,000 sessions, dozens are
open at any one position. Each has to be judged once, on the right snapshot, with
its conflicts intact, and no wrong write may fall between two slices.

## Where other slices' steps are handled

| Option | For | Against |
|---|---|---|
| The agent rewrites pages: other slices' steps lose their work, and their commits gain rows | The gate stays as it is. | A page holds a lane's share of a chunk of 900,000 requests. Every agent would fetch the rows of some 90,000 commits at each cut, to run a few hundred. Pages would be decoded twice. |
| The planner cuts | No work at replay. | The plan's bytes would depend on the slices. |
| **A wrapper around the gate's sessions** | Rows are fetched only for commits that are reached. The scheduler, the pages and the marks do not change. | One more outcome, "judged elsewhere". |

Only the wrapper was built; the others were rejected on those counts. It needs one flag a session. A lane starts at the cut, so a step
with no opener before it is another slice's. That also holds after a restart from a mark, since a mark never passes an open transaction.

## Where a slice ends

The first idea was to compute the last position of the slice's own transactions, and compare digests there. It had two faults.

- Nothing cheap gives that position. The graph marks where transactions open and not where they close, and read-only transactions
  are in no list of commits.
- It hides lost writes. If another slice's commit overwrites a row in the tail, the digests are equal although the slice's own write
  to that row was lost.

So the horizon stops at the cut, the digests are compared there, and the answer is saved before the tail starts. The marks then tell
when to stop, with no new data: a lane's `settled` stays below the cut exactly while one of the slice's own transactions is open.
The price is a drained pipeline and a few rounds of polls. A slice of 360 requests took 1.1 s on a busy machine with 10 million rows,
including the digests, which a whole run also takes once.

Own commits in the tail are read back, at their own timestamp, so that a repeated attempt gets the same answer. They use scans of one
key, because a cache of rows would answer a lookup and hide what a shard had lost.

A long transaction makes a long tail. In a pgbench capture of 197,622 requests, one stayed open for 134,000 of them. The slice of 1,024
requests in which it began took 5.6 s, and the whole replay 13.6 s. On the store the tail could skip every commit that no open transaction
conflicts with, since those read only their snapshots. That was not built: it would not hold for READ COMMITTED on PostgreSQL.

## Reusing the database

The tail leaves the database past its cut, at a point that depends on timing. The next slice would have to restore everything.
Its commits are known, though, and the store still has the versions at the cut as long as no ticket is forgotten. So the slice writes
those versions back. Nothing trusts that: the next slice compares digests, and restores if they differ.

## What went wrong

- Every property test hung at first. A lane with no page after the cut's chunk was finished at once by its agent, which never told the
  gate. The gate reported it as waiting for pages, and the pacer never started. Such lanes now start as finished.
- Found by reading: a lost attempt's request for digests can be answered after the next attempt has let the tail run. Only the first
  answer counts now.

## Mutants

Each of five broken slices fails a seed of the simulation: an owner that is off by one (seed 17), no other slices' commits in the tail (41),
a tail that starts before the comparison (86), no tail (6), and no read-back (110). The last needs a planted lost write to strike a
commit in the tail of an otherwise clean slice, so `SlicesTest` stages that directly.

## How far back a rerun starts

The wrong guess was that the first commit on a mismatch's path is early enough. The first such command that was tried showed nothing.
It was a range read: the last commit on the range was sound, and an earlier one had lost a row. A silent `quantity = quantity + 3` on
a wrong row does the same.

`hot-table` with `--inject lost-write`, replayed up to request 1,600,000, had 36 first causes whose paths lay wholly in the last
100,000 requests. Each row is one replay with a later start, on a busy machine.

| Start | Requests before the path | Seen again | Replay took |
|---|---|---|---|
| 1,500,000 | up to 100,000 | 23 | 2.5 s |
| 1,250,000 | 250,000 to 350,000 | 29 | 5.2 s |
| 600,000 | 900,000 to 1,000,000 | 33 | 13 s |
| 1 | all | 36 | 18 s |

The command now starts a million requests early, or at the cut where the run that found the mismatch began, if that is nearer.
The other 55 first causes in that stretch had older paths, or none.
