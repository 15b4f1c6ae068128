# Narrower than a table

## The problem

Six kinds of ordinary SQL made the graph the limit of a replay, since each touched a whole table, all advisory keys or the whole database. In [an hour of `orders`](where-the-time-goes.md), one routine was 59% of the
critical path. TPC-C in PL/pgSQL had a path of 16 times its true chains. The *true chains* count only each session's order, and each write's wait for its rows' last commit.

## The options

| Option | For | Against |
|---|---|---|
| Test each read's conditions against each commit's rows, as precision locking does | One rule | Reads times commits, on the one thread that stamps. A later commit must find an earlier read, so reads would stay in memory without bound. It also needs a routine's variables first. |
| Interpret each routine's execution | Exact | A second SQL engine, and production's rows at each moment |
| Have production report the rows that it read | Exact | It slows production, and misses rows that are absent |
| **Turn conditions into places on lines, which the planner joins already** | Linear, and all in assembly. A statement is analysed once. | One column's range, and not any predicate |

We chose the last, and did not build the others. It is precision locking with an index: a commit marks the places of its old and new values, and a read the places that its conditions allow.
A variable may have any value that any step gives it, whatever the control flow. So no rule depends on a branch, a loop or a handler.

## What each rule gained

Each load was recorded once, with 64 sessions flat out for 8 s on four busy cores. The same streams were then ordered by each build. The figures are the longest chains of conflicting stamps, in steps.

| Load | Requests | Rule | Before | After |
|---|---|---|---|---|
| TPC-C in PL/pgSQL | 20,709 | Arguments and variables | 8,399 | 593 |
| `orders` | 12,565 | Those, and views | 628 | 468 |
| | | Together: a write that deviates only by itself, a default that was never reached, and ranges | 468 | 411 |
| Feeds | 24,495 | Views and `WITH` | 5,792 | 3,062 |
| | | Ranges, and the last row of a `LIMIT` | 3,062 | 2,393 |
| Backfill | 32,707 | Over 1,000 rows | 1,883 | 792 |
| Locks by name | 50,011 | `hashtext` | 4,909 | 920 |
| Temporary tables | 57,896 | An object for each session | 3,310 | 987 |

Ordering that TPC-C capture took 0.4 s on the stamping thread both before and after, and about 4.0 and 4.3 s on all threads.

## Whole jobs

These are new captures of 6 s, or 8 s for the first. The path is `reprise plan`'s. Each is one run, on four cores that other tests used too, so **the windows say little.** The planted change was to a routine, a view or a trigger.

| Load | Requests | Path | True chains | Windows | Unchanged | With a planted change |
|---|---|---|---|---|---|---|
| TPC-C in PL/pgSQL | 13,155 | 383 | 363 | 1.57 | `consistent` | not run |
| The same | 23,215 | 608 | 569 | 1.57 | `inconclusive`: 2 undecidable, after writes that raced | `regressions` |
| `orders` | 10,186 | 340 | 191 | 1.17 | `consistent` | `inconclusive` |
| Feeds | 22,237 | 1,556 | 403 | 1.25 | `consistent` | `regressions` |
| Backfill | 31,073 | 703 | 698 | 0.72 | `consistent` | `regressions` |
| Locks by name | 36,210 | 652 | 632 | 0.52 | `consistent` | `regressions` |
| Temporary tables | 11,529 | 253 | 251 | 1.01 | `consistent` | `regressions` |

Only for the feeds did the report name the graph as the limit. The change in `orders` was to the amount that `reserve_stock` takes. That routine is in doubt for the order of its loop, so its differences are no mismatches.

## What is left

- **Feeds stay at four times their true chains, and narrower objects cannot help.** In the first table, 98% of the path is "the newest 20" and the inserts that it shows, in turn. Each such list depends on the insert before it, which the true chains leave out.
  Replaying such reads under kept snapshots might shorten it.
- **A queue's take still follows every commit of its table.** That is most of what remains in `orders`, whose workers poll at a fixed rate. Takes of one queue do depend on each other, so a narrower object gains at most the number of queues.
  It needs each locker's old values in the take's columns, enum labels as values, and `Queues` keyed by those. We did not build it.
- A look-up gives up beyond 32 values. TPC-C's stock level then reads its warehouse's whole stock, and is in doubt if an order commits there meanwhile.
- Times that come through a routine's variables, the arguments of dynamic SQL, and lock keys from `md5` are not followed.

## Wrong guesses

- Following `reserve_stock`'s variables did not take it off the path. Its loop sorts by a column that is not unique, so it is in doubt, and a statement in doubt kept all that its text allows.
  But if its only doubts are its own, every other row is production's, and the look-ups still hold. `OwnDeviation` is that rule.
- A range with an open end looked narrow in its stamp, and was the whole table in the plan, which widens a range by up to its own width. `Spans.graded` cuts it into aligned parts. Each write to such a line then costs the planner up to 20 objects.
- We first noted in each routine whether the database has a nondeterministic collation. Making one would then have looked like a change to every routine.
- Checking the types of a `UNION`'s parts took exponential time in a chain of `WITH` queries. One budget of steps now bounds all the work for an access.
- For advisory keys we thought of taking different names for different locks, with no hashing. But 100,000 names probably have a collision in 32 bits, and a client may take the hash modulo a small number.
- We took only a bare name as an argument in which a `CALL` can return a value. The server also takes `(k)` and `CAST(k AS int)`, and a script with one had 46 false mismatches. Now any name in such a call may get any value.
