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

| Load | Requests | Rule | Before | After | True chains |
|---|---|---|---|---|---|
| TPC-C in PL/pgSQL | 20,709 | Arguments and variables | 8,399 | 593 | 556 |
| `orders` | 12,565 | Those, and views | 628 | 468 | 216 |
| | | A write that deviates only by itself, a default that was never reached, and ranges | 468 | 411 | |
| Feeds | 24,495 | Views and `WITH` | 5,792 | FEEDS_VIEWS | 475 |
| | | Ranges, and the last row of a `LIMIT` | FEEDS_VIEWS | 2,393 | |
| Backfill | 32,707 | Over 1,000 rows | 1,883 | 792 | BACKFILL |
| Locks by name | 50,011 | `hashtext` | 4,909 | 920 | 906 |
| Temporary tables | 57,896 | An object for each session | 3,310 | 987 | 985 |

JOBS

## What is left

- **Feeds stay at five times their true chains, and no object can help.** 98% of the path is "the newest 20" and the inserts that it shows, in turn. Each such list depends on the insert before it, which the true chains leave out.
  Only replaying such reads under kept snapshots would shorten it.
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
