# Real client stacks on PostgreSQL

## The problem

Every test's SQL had been written beside the product, with its rules in mind. Those tests had under 0.1% undecidable requests. Whether an ORM's SQL
would too was unknown. So a model that had written none of the code built small applications on real stacks, from the docs alone. It replayed each on an
unchanged server, and again with one planted change.

The second replay is what mattered. A clean run with nothing undecidable can still have nearly every request tainted, and then no regression can show.

## What it found

The applications were written twice, so the two columns are not the same programs. Neither round had a false mismatch.
[docs/undecidable.md](../docs/undecidable.md#real-applications) has the second round in full.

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
| `gen_random_uuid()` in a statement | It could come from `RETURNING`, but that needs the flow of a value through a query, and the analysis has no grammar. |
| Serial keys of a multi-row `ON CONFLICT DO NOTHING` | The surviving rows show the values, and not which skipped rows took the others. Matching rows by a unique column could. |
| A queue's `SKIP LOCKED` | Pinning the claimed keys would rewrite the client's statement. |

Two causes were not isolated. Why pg-boss's change on an unrelated table was hidden: one call with dynamic SQL at its start probably taints every table. And why 820 calls of one
function through asyncpg still count as order-dependent: they are probably the ones that broke a `CHECK`.
