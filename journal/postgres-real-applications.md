# Real client stacks on PostgreSQL

## The problem

Every test's SQL had been written beside the product, with its rules in mind. Those tests had under 0.1% undecidable requests. Whether an ORM's SQL
would too was unknown. So a model that had written none of the code built small applications on real stacks, from the docs alone. It replayed each on an
unchanged server, and again with one planted change.

The second replay is what mattered. A clean run with nothing undecidable can still have nearly every request tainted, and then no regression can show.

## What it found

The applications were written twice, so the two columns are not the same programs. Neither round had a false mismatch.

| Stack | Undecidable at bcbfb27 | Change caught | At a96d4ec | Change caught |
|---|---|---|---|---|
| Django | 0.20% | no | 0, and 2.2% with bulk operations | yes |
| SQLAlchemy | 1.9% | not kept | 0.010% | yes |
| asyncpg | 0.61% | no | 0.008% | barely |
| Sequelize | 4.7% | no | 2.7% | barely |
| ActiveRecord | 0 to 1.13% | not kept | 0.068% | yes |
| pg-boss | 4.5% | not kept | 36% | no |

Three findings led to changes:

- Races and deferred keys tainted most of a capture: [postgres-races.md](postgres-races.md).
- A changed volatile default and a revoked sequence passed as `consistent`: [postgres-preparation.md](postgres-preparation.md).
- A run gave only the number of its undecidable requests, so nobody could judge whether to accept them. It now lists them by statement.

## Left as undecidable

None of these options was built.

| Idiom | Why it stays |
|---|---|
| A driver's `version()` and catalog queries | Not judging them would hide the catalog changes that break drivers in an upgrade. The list and `--allow-undecidable` leave that to the user. |
| An `UPDATE` of no rows that waited while its row was deleted and inserted again | No committed state gives that result. Counting it as interrupted would lower the figure and judge nothing more. |
| `statement_timestamp()`, which is Django's `Now()` | The server sets it anew for each protocol message, so no probe has the statement's value. |
| `gen_random_uuid()` in a statement | It could come from `RETURNING`, but that needs the flow of a value through a query. |
| Serial keys of a multi-row `ON CONFLICT DO NOTHING` | The surviving rows show the values, and not which skipped rows took the others. Matching rows by a unique column could. |
| A queue's `SKIP LOCKED` | Pinning the claimed keys would rewrite the client's statement. |

## After the parse tree and the strict comparison

Either could have made more requests undecidable. So a model wrote the applications a third time, and each was captured and replayed by release 69c59b6 and
by 18c3e6c. Each build made its own capture, on a busy machine, so the numbers of requests differ. Where the undecidable ones come at the start, compare counts and not shares.
[docs/reference/undecidable.md](../docs/reference/undecidable.md#real-applications) has the method and the causes.

| Stack | Undecidable at 69c59b6 | Change caught | At 18c3e6c | Change caught |
|---|---|---|---|---|
| Django | 0 of 13,502 | yes | 0 of 13,456 | yes |
| asyncpg | 133 of 46,303 (0.29%) | no | 0 of 45,493 | yes |
| sysbench | 20 of 73,948 (0.027%) | yes | 9 of 60,211 (0.015%) | yes |
| psycopg | 3 of 15,795 (0.019%) | no | 4 of 20,970 (0.019%) | yes |
| SQLAlchemy | 4 of 11,360 | yes | 4 of 11,517 | yes |
| Hibernate | 9 of 26,493 | yes | 9 of 21,320 | yes |
| ActiveRecord | 35 of 11,366 | yes | 35 of 12,144 | yes |
| Sequelize | 94 of 9,065 (1.0%) | no | 147 of 13,891 (1.1%) | barely |
| Django with bulk operations | 1,494 of 25,474 (5.9%) | the function, not the trigger | 739 of 15,975 (4.6%) | the same |
| pg-boss | 5,419 of 19,670 (27.5%) | no | 11,421 of 40,904 (27.9%) | no |

No replay on an unchanged server had a mismatch, in three or four captures of each application on the new code. Sequelize and pg-boss list the same statements in both builds, and
their shares vary as much between captures: 1.0 to 1.2% and 27.5 to 27.8% on the release alone. The parser knew all 1,033 texts, DDL and PL/pgSQL bodies among them, in production's statement log from runs
of every stack but sysbench.

- Under asyncpg and psycopg, the release lost generated values of inserts into a table whose unique key often conflicted, and the taint hid the change. The new code records them.
  It also no longer counts a function's failed `CHECK` as dependent on the order of rows.
- pg-boss's change is hidden by `create_queue`, whose dynamic `CREATE TABLE` taints every table even when the queue exists and it returns early. With no such call in the
  capture, the same change gave 267 mismatches. Excusing dynamic DDL in a transaction that wrote nothing cured it later.
- Sequelize's first call of `findOrCreate`'s temporary function taints every table. The change gave 2 or 3 mismatches in two captures, and none in two others.
- The trigger that the bulk application hides writes only the audit table, which a `bulk_update` had tainted in both builds.
- With their first migration inside the capture, bulk Django had 14% undecidable and pg-boss 28%, in both builds, and no mismatch.

The guide's way to accept statements was tried on ActiveRecord. The first capture's list had five statements. With it a second capture was `consistent`, and with a changed function `regressions`.
Hibernate's, Sequelize's and pg-boss's statements also kept their names between captures. Statements that raced come and go, so a list from one short capture of sysbench missed one.

## Job queues and find-or-create, with row changes

Mending was meant to let a job queue pass, and did so for a queue written in the tests. The real pg-boss 10.4, graphile-worker 0.17 and Sequelize 6.37 could not reach
`consistent`, even with every undecidable statement accepted. Each has an idiom that changes no row, and that one blunt rule took for a change to anything.

A model wrote a small application on each. It starts the library inside the capture and runs for 10 s on a busy machine. The planted change is to a function that the
application's own `UPDATE` calls. Each figure is from one capture. The first column was replayed on 15, and the second on 18.

| Library | Undecidable at 4776682 | Accepted | Changed | At 76cd94c | Accepted | Changed |
|---|---|---|---|---|---|---|
| pg-boss | 920 of 3,377, in 8 statements | `inconclusive` | `inconclusive` | 798 of 3,538, in 3 | `consistent` | 356 mismatches |
| graphile-worker | 84 of 8,962, in 2 | `inconclusive` | 387 mismatches | 97 of 9,468, in 3 | `consistent` | 407 mismatches |
| Sequelize | 2,693 of 4,925, in 8 | `inconclusive` | 66 mismatches | 1 of 5,810 | `consistent` | 624 mismatches |

| The idiom | What it did | The rule now | Options not taken |
|---|---|---|---|
| An advisory lock's key from `current_database()` | Its transaction was in doubt, so nothing in it was mended. | The name is no doubt inside a key, since the same sessions still share the key. That was wrong where a client also passes the key as a value, so once both kinds of key have been seen, an unlock, a try or a failed lock is in doubt. A query in doubt that only uses advisory locks runs under a savepoint, and its transaction stays exact: the graph keeps the order that the lock kept. Writes that take such locks are mended. | A stand-in that gives production's name would break `WHERE datname = current_database()`, which drivers send. |
| `random()` in a notification's payload | Every payload was missing, and no list could accept that. | Chance in a payload's own expression is no doubt on the statement. On channels that chance or a statement in doubt can reach, any payload makes up for a missing one, and the verdict says so. Too few are excused only by a sender that is undecidable in that run. | Making each sender undecidable would have listed all of graphile-worker's 844 notifying calls. |
| A temporary function for each row | The 65th version tainted every table. Before it, each call was mended, since no probe knew its sequence. | A call of `pg_temp.f` is read with its own session's version. After a rollback it may be any version. The gateway remembers the function's sequences. Its definition no longer locks every table. | Merging versions that differ in constants would give one name the effects of every model's insert, and lose the keys. |
| Code that may create tables, called at each start | It tainted every table, though it returned early. | A schema change needs a transaction ID. Without one, the statement is read without those commands, if it then has no doubt. | The same for dynamic writes is wrong: a write of no rows in production may find some in a replay. |
| `CREATE` or `DROP INDEX CONCURRENTLY` | Everything after it was in doubt. | Only the writes that the index can reject are, and commands that may name it. | Replaying it would wait for transactions that the graph holds back. |

Two guesses were wrong:

- The advisory lock looked like pg-boss's whole problem. With that fixed, the real library still had 1,036 undecidable requests of 3,777, because of `create_queue`.
- With temporary functions followed, Sequelize was `consistent`, and the planted change was `inconclusive` with 704 undecidable requests. An insert that catches its duplicate
  first waits for any writer of the existing row. Only failed inserts and a statement's own `ON CONFLICT` had that lock in their stamps. So one or two calls in a run timed out, the
  race counted as lost, and 4,624 of 6,141 requests depended on it. Such an insert now has the lock. If the row changes show that it wrote nothing, it is tried at each place where it may have run.
  That left 9 and 12 undecidable calls in two captures, since the server counts the aborted row as written. A raced call that gives production's result now matches.

A second planted change was a `BEFORE INSERT` trigger that alters one column of the library's own table. At a71b8a1 it gave 1,887 mismatches under Sequelize, and `inconclusive`
under both queues, whose inserts are mended. graphile-worker's `add_jobs` inserts from a join, so the order of its rows is open. At 1d22661, where a statement after a race is also compared by column,
pg-boss gave 593 mismatches, and graphile-worker was still `inconclusive`. The other stacks of the earlier rounds were not run again,
apart from new applications on Django and SQLAlchemy.
