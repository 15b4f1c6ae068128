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
[docs/undecidable.md](../docs/undecidable.md#real-applications) has the method and the causes.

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
  capture, the same change gave 267 mismatches. Excusing dynamic DDL in a transaction that wrote nothing would cure it, and was not built.
- Sequelize's first call of `findOrCreate`'s temporary function taints every table. The change gave 2 or 3 mismatches in two captures, and none in two others.
- The trigger that the bulk application hides writes only the audit table, which a `bulk_update` had tainted in both builds.
- With their first migration inside the capture, bulk Django had 14% undecidable and pg-boss 28%, in both builds, and no mismatch.

The guide's way to accept statements was tried on ActiveRecord. The first capture's list had five statements. With it a second capture was `consistent`, and with a changed function `regressions`.
Hibernate's, Sequelize's and pg-boss's statements also kept their names between captures. Statements that raced come and go, so a list from one short capture of sysbench missed one.
