# Writes that raced, and commits that wait

## The problem

Twelve applications on real client stacks were captured and replayed ([postgres-real-applications.md](postgres-real-applications.md)). None had a false
mismatch. But in three of them a planted change was not reported as `regressions`.

The largest cause was one rule. Under READ COMMITTED, `UPDATE posts SET … WHERE author = 7` reads a whole table. If anyone inserted a post while it
ran, it had *raced*, was in doubt, and tainted all that it changed, and so on forward.
The taints of races covered 29 to 93% of those captures' requests, though nearly all of them then matched. The tests had not shown it, since
they asserted on the undecidable count of a clean replay, which was near zero.

## Options

Only the last two were built. The others failed on paper.

| Option | Why not |
|---|---|
| Try the write at its start and at its end, and keep the try that matches | A kept try at the start holds locks that production's did not hold yet, so the graph could deadlock. |
| Hide later rows by their `xmin` | It rewrites the client's statement, and IDs differ in a replay. |
| Only calibrate: one matching run clears the doubt | Every first replay of a real capture would stay `inconclusive` for a real change. |
| Let the write's own result decide | Chosen, where it can. |
| Calibrate where it cannot | Chosen for the rest. |

The write runs where it ended. Production took the rows that matched both in its snapshot and once it had locked them. A replay takes all
that match at the end, which is a superset. So the same number of rows means the same rows, and the race did no harm. That fails for
a subquery, an `INSERT … SELECT`, a trigger that reads, and a `LIMIT` whose result shows no key. Those count as lost until one run has matched in all that depends on them.
The plan fixes each race's order, so that run speaks for all later ones.

The stop marks each request as a race or as after one, and leaves its check exact. A gateway that sees a race lost saves a note on the run before the
step ends, so every request that follows in the graph finds it. A marker row in the test database would have rolled back with the transaction.

The price: one note serves the whole run, so one lost race excuses all requests after any race, and not only its own descendants. And a
regression in the racing write itself looks like a lost race.

| Script or test | Before | Now |
|---|---|---|
| `races-repeated`: harmless overlaps, and a changed trigger | tainted by the first overlap | `regressions`, with nothing undecidable |
| `races-lost`, and `RacesIT`'s races that do come out differently | no mismatch | no mismatch |

## Commits that wait

Django declares every foreign key `DEFERRABLE INITIALLY DEFERRED`, and each commit under such a key was in doubt, with all after it. The reason was real: the
order dates a commit by when it was sent, but its checks may then wait for a row that another session has locked.

Such a commit is now held back until a snapshot shows that it had ended, or its session goes on. That puts it after whatever it waited for. If the
order still has it meet a lock, it is treated as a race that its own result decides. A commit that failed stays in doubt, since nothing dates it.

A wrong guess: that `SET CONSTRAINTS ALL IMMEDIATE` could be dated by the gateway's clock, as other `SET`s are. That estimate is a lower bound, and a waiter needs an upper
one. `deferred-keys` lost two races in about 2,650 requests, each after a lock timeout of 3 s. The statement now gets probes once its transaction has
written. Before that a probe could fix the snapshot ahead of a `SET TRANSACTION`, and there is nothing to check.

### Behind a rollback

"After whatever it waited for" was not true, as the fifth [generated workload](generated-workloads.md) showed. A snapshot's event has its statement's start for a time. One that saw the commit had started 60 µs before
the holder's end was sent, and was taken 1 ms later. So the commit came before the rollback that had let it go, and timed out on its lock.

Dating that snapshot by its own clock was rejected on paper: the clock is read after the snapshot, so the end of a waiter could be pulled ahead of a later commit. Instead, at a snapshot that first sees such a commit, all
events before its clock fire, except those that a later snapshot or an upper bound dates. `OrderingTest` has that capture's streams.

## Taints that reached too far

| Pattern | It tainted | Now |
|---|---|---|
| An audit trigger that stores `clock_timestamp()` or `txid_current()` | the audited table too | only the audit rows, if the trigger runs `AFTER` |
| An audit table whose sequence the client may not use, so that no probe sees the draw | the audit table | nothing: the values come from the rows that the transaction left |
| A column with the name of a table, or `RETURNING products::text` | as a read of that whole table | only a name where a source can stand counts |
| A driver's row limit, as in asyncpg's `fetchval` | as a cursor | as a `LIMIT` |

## A failure that no try repeated

The JDBC application's test failed once, with one undecidable request in 7,614. Seventy-five more captures under load gave one more: an `UPDATE` that broke a `CHECK` in
production and passed in every try. The first guess was the gateway's estimate of the clock. But the commit that it had waited for lay five round trips from any
place where that could matter.

A failed statement is tried after at most 16 releases of locks, and every insert that references its table counts as one. On a busy table those used up the tries before the
commit on its own row came, and by its end the row had been restocked. `RacesIT` now sets that up, and failed. Releases of a statement's own rows were given 16 tries of their own.

That was not enough. While one version of the stop waited for a paused gateway, the fault test of that pause kept its waiters in the window, and had 5 undecidable requests in 2,491. Twelve more runs had 1 and 5.
Each waiter that fails counts as freeing the row where it began, so a crowd used up each other's tries before the holder committed. The separate tries are now for commits that change the row. That left 2 in
twelve runs, as a holder may also roll back. The real fault was that those tries were useless: in a replay a failed statement never holds the row, so its end changes nothing. They are no longer made.

`RacesIT` has both crowds, and each failed before its fix. But the fault test's rate stayed: 4 runs of 24 had one to three undecidable requests. So those two causes were real and were not the
common one. What is left fits a failure that is dated before the release that it waited for, since a gateway's clock is 5 ms behind after 10 s with no probe. That was not proved, and is
not fixed: it needs the session's later steps held back too. The stop no longer waits there, so that test's window ends inside the pause again. Such a request is undecidable, and never a mismatch. It was later proved and fixed ([postgres-failure-times.md](postgres-failure-times.md)).

## A failure that is dated before its cause

That test passed at first, for a bad reason: its gateway had been idle, and dated the failure hundreds of milliseconds early. No probe can follow a failure, so its time is the gateway's
lower bound for the server's clock. That starts from the capture's first snapshot, and falls behind by up to 0.5 ms a second while no probe corrects it. The order
doubted a failure if the lock that it needed was still held. It did not if the winner, on another gateway, seemed to begin only afterwards. A test with such a duplicate key gave a false mismatch.

| Option | Why not |
|---|---|
| Date failures by an upper bound | The session's later events would move too, and a lock would seem freed after its waiter had gone on. |
| Let each gateway poll the clock | It costs production a connection, and only narrows the window. |
| Doubt every failure with a wide bound | The first failure of each capture would hide a dropped constraint. |
| Keep the place, and doubt the failure only if a commit on what it used falls within the bound | Chosen. The bound is the clock of the probe ahead of it, plus its duration. |

Only the last was built. The failure is undecidable then, and not exact: a try after that commit would come after its session's later steps.

## Two rows with one key

`RandomWorkloadIT` gave one false mismatch in 7,310 requests, from 15 to 18, after passing in about six earlier runs. In production,
`SELECT * FROM a LEFT JOIN b ON x = id JOIN c USING (id) ORDER BY id` had two rows of `a` with the primary key 3, and only one of them met `b`'s row. The replay had just that one.

Under REPEATABLE READ a transaction had inserted a key whose old row its snapshot still saw, though another session had deleted it. Unique checks look at the newest
rows, so the insert succeeds. The planner takes the key for unique and may stop at the first match, so the result follows the plan. The replay had repeated the state exactly: the
wrong assumption was that one state gives one result. `RacesIT` stages it in five ways, with another plan on the test server, and each gave a false mismatch.

| Option | Why not |
|---|---|
| Doubt every read of a table after the transaction's own insert there | It would blind most REPEATABLE READ applications, for a state that needs a concurrent delete of the same key. |
| Look for equal keys in the result | A join or a count does not show them. |
| Doubt the statement as any other, and taint what it writes | A foreign key's check takes the first of the two rows too, so ordinary child inserts would taint their tables, though they nearly always repeat. |
| Follow which keys commits free and the transaction takes, and treat a statement that may meet such a key as one that raced | Chosen. |

Only the last was built. Primary keys are followed by row, so there the doubt is nearly exact. A table's other unique values count as one, since the
capture does not know them, and then only statements that reach several rows and use such a column are in doubt. A read in doubt still matches if it gives the same result.

The first version of the fix (a4d4a4f) let a matching run settle these writes, as it does races. The outside check caught that: a race is fixed by our order, but this follows the server's plan, so the
next plan gave a false regression. A capture with such a write is now never settled.

That made a second fault costly. An insert with a serial key counted as taking whatever a cascade had freed, so the check's ordinary shop had 54 to 86 such statements, and could never be settled. Of a planted
bug's mismatches, 97% became undecidable. Keys that a default makes up no longer count, nor does a successful write with no join, which comes to both rows under any plan.

A wider random workload then looked for more of this kind, with 43 more statements: partitions, triggers, deferred and exclusion constraints, views, `MERGE` and writing CTEs. In 430 rounds and
1.5 million requests from 15 to 18 it found no false mismatch. A third of the rounds had over 0.1% undecidable requests, one of them 15%, so it sees less than its size suggests. Two rounds of it now run in CI.

## Table locks

PostgreSQL's list of caveats to its snapshots prompted a run of that workload with `TRUNCATE`, `ALTER TABLE`, `CLUSTER` and their kin among the statements. Those caveats did no harm. But 3 rounds of 50 gave a false
mismatch, each a lock timeout.

| Cause | Fix |
|---|---|
| A READ COMMITTED query sat at its snapshot, on the ground that a snapshot follows every commit that the query waited for. A rollback has no place among the snapshots, so a query that had waited for a failed migration ran while the replay still held its lock. | The query has a start and an end, like any other, and is tried after each release that is no commit. It costs the stop one more event for each such read. |
| `ANALYZE` and its kin had no probe behind them, so their end was the gateway's lower bound, and could lie before the release that they waited for. | In a block they get probes. Outside one they cannot, and a lock timeout there is undecidable. It changes no row, so nothing else is in doubt. |

Moving the first query's snapshot to its end time was rejected on paper: it would pull other sessions' events ahead of commits that they had waited for. Holding maintenance back until the next snapshot was too, since
its waiters take their locks at once.

After both, 1 round of 54 still gave one, which is not explained. By the capture, production had let one session hold `FOR UPDATE` on a row while another's foreign key check held `FOR KEY SHARE` on it. Both had just
been woken by one commit. A race in the server would fit, but 229,000 transactions that tried for it did not show one, nor did 700 sequential histories on each of 15 and 18. It may as well be a fault of the order.

Every false mismatch of this section began as a lock timeout, so that is now the net. A run whose first mismatch is one, with no changed code, is `inconclusive`. Ending the run at the timeout was rejected: a gateway
does not know if a real mismatch came first and caused the wait. The price is that a new constraint or version which only makes a statement wait gives `inconclusive`, with the request named.
