# Putting a write where its snapshot was

## Problem

Under READ COMMITTED a write or a locking query had two possible places: its start, or its end if it seemed to have waited. Neither need be where its snapshot was. If a commit changed what it read meanwhile,
it had [raced](postgres-races.md), and so had everything that depended on it. A race with a subquery counted as always lost, so a real difference after it came out as undecidable. Every `SKIP LOCKED` beside a second session
was in doubt, and without row changes each wrong job cost a lock timeout of 3 s.

## Options

| Question | Chosen | The other ways |
|---|---|---|
| Which snapshot had a write? | Try it just before each commit that its probes leave open, and keep the first try with production's result and rows. | The stop cannot run SQL, so it cannot choose. An earlier entry rejected kept tries, since they hold locks too early. That is true only ahead of a lock's release, so no try goes there. |
| And a locking query? | Bind a portal in each place, and run them at its end. The server then does the recheck itself. | Tries cannot give a waiter's mix of old snapshot and new row, and a wrong one waits for a lock. |
| Which of two workers took its job first? | Neither: each first locks the rows that it took, and then both run unchanged. | The stop does not know a query's sort order, and two batches may interleave. Adding `AND id <> ALL (…)` would test another statement and another plan. |
| What does a race put in doubt? | One request, if that is mended or only locks, and only if it may fit nowhere. | Before, all that followed it. |
| May commits pass a slow query that may be asked again? | Yes: its second queries are bound with it. | A REPEATABLE READ block around it works only outside a transaction. |

Only the chosen ones were built.

## What each change gave

Captures of 4 to 6 s from 32 sessions, on four shared cores. The counts vary with the load.

| Requests in doubt from a race or a skipped lock | At 8bb2ff7f | Now |
|---|---|---|
| `depot` | 11,122 of 14,288 (78%) | 108 of 25,922 (0.4%) |
| `shop` | 5,747 of 14,046 (41%) | 1 of 25,359 |
| A load of queues that write, hot rows and a locking join | 7,012 of 9,632 (73%) | 21 of 9,632 |

Those are the gains of this and of narrow objects together. This alone left 147 of `depot`'s 23,950, and 252 of the third load's.

| Change | Seen |
|---|---|
| Places, and claims | `depot`: 82 of 491 takes in doubt, and none undecidable. The 5% that were undecidable were all `clock_timestamp()`, which is another change's gain. |
| No place for a commit that only deletes the jobs that it held, and Binds in place of tries | 101 tries for 491 takes became none for 1,053, and 151 Binds. |
| A write that took its one row by a unique key reads nothing else | A hot `UPDATE … WHERE sku = ? AND qty > 0`: 192 of 640 were in doubt and compared row by row, and none is now. |
| A probe behind a locking query's Bind | A waiter for a hot row has about one Bind: 978 for 960. Without it each commit in its queue would be one. |

What is left in `depot` are takes that overlap the job which bypasses the gateways, since nothing shows which rows that held. They match all the same.

## Wrong guesses

- **That a fitting portal may keep its locks.** Under an older snapshot than production's it can return the same rows, and also lock one whose recheck fails. I first added such rows to its transaction's locks.
  But production never held them, so their next writer had not waited, and the replay deadlocked. Such a run is now undone, and a claim's rows are locked apart.
- **That a claim needs tries only from the first holder's end on.** Its snapshot may be of one place and its skipped locks of another. A load of workers who give their jobs back had a false mismatch in 612 requests. It is in doubt now.
- **That the old tries of statements with no effect could stay beside the new.** One of them left its answer for the session's next statement.
- **That `SELECT … FOR UPDATE` has the verb of a query.** It does not, so the first version never bound anything.

## What stands between this and exactness

- A write takes its snapshot at Execute, so it cannot be bound early. One that waited sees a mix that no place has. It is mended, and undecidable if its read had really changed.
  To repeat it, it would have to start in its place and be held there: a statement trigger that waits for an advisory lock could do that, with one more connection and a changed schema. That was not built.
- A scan meets each lock at its own moment. If holders come and go within one scan and leave their rows eligible, no place fits: 25 of 7,680 takes, where 16 workers do nothing else.
- A replay frees a failed statement's locks where it began. A deadlock's victim held them for a second longer, so the takes that skipped its rows meanwhile are undecidable.
  Generated workloads with queues on a few hot keys have this: of 17 seeds, none had a mismatch, 7 had no undecidable request, and the worst had 68 in 1,882.
- Without row changes, a count is all that tells a write's places apart, so its race keeps its aftermath. So does that of a write which is not mended. In one of 35 generated runs, two updates of a
  primary key put 1,635 later steps in doubt. That is the likely reason why its planted change was only `inconclusive`.
- `depot`'s path is 8.7% of its requests, and 3.2% without the queue: a take reads the whole table, and each commit there writes it. Takes need no order against commits that delete
  claimed jobs, nor against inserts that sort behind their rows, nor against later takes. Only all three together would shorten it, and that was not tried.
