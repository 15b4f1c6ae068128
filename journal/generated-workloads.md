# Generating concurrent workloads for PostgreSQL

## The problem

Ordinary contended SQL gave a [false regression](postgres-failure-times.md#causes-that-go-away) within seconds, and no test saw it. The random tests had fixed schemas and statements, and their upserts
never met a table with only a primary key. Narrower objects will also need a test that fails when an edge is missing.

## What was tried

A grammar makes the schema and the statements, so a new shape is one line. The test stops each capture itself and keeps the raw streams, so a race that fails once becomes a unit test of 50 to 80 KB.

| First version | What happened | Now |
|---|---|---|
| Replay from 15 on 18 | 3 of 50 seeds had mismatches that were real: 18 reports RESTRICT as 23001, and 15 as 23503. | One version. |
| Bound every seed's undecidable requests | SQL that is in doubt by design broke it: a caught error under `lock_timeout`, a computed key for many rows, a skipped row with a generated key. | The grammar avoids those. Untainted seeds in turns must be exact, and the others print their counts. |
| One mix of statements for a whole seed | A mutant that dropped unique values' edges survived 24 seeds. Probably failed inserts hid it, since each orders a whole table. | Episodes of 60 requests, mostly of a few statements. |
| Episodes of any few statements | The upsert's mutant survived 9 seeds that had such a statement. | Each episode has two plain reads of one table, and each table an upsert. Then 2 of 3 such seeds caught it. The two changes were not tried apart. |
| Sessions closed only after all had finished | One that ended in a transaction hung the others. | Each closes as it finishes. |

## Mutants

These ran behind a switch, in turns, and on seeds that have the SQL in question. The first three imitate objects for values, with one kind of write forgotten.

| Mutant | Seeds that caught it | Those seeds pass without it |
|---|---|---|
| `deleted-value` | 1 of 3 | yes |
| `inserted-value`, `updated-value`, `upsert` | 2 of 3 each | yes |
| `moved-row` | 1 of 5 | yes |
| `key-check` | 1 of 3, on an earlier grammar | not run |
| `trigger`, `cascade` | 3 of 3 each, on an earlier grammar | not run |
| `freed-unique-value` | 1 of 12 unselected seeds, on an earlier grammar, by one undecidable request | not run, so this catch is unproved |

## Results

The final generator ran 63 seeds and 119073 requests, with no mismatch in either order. 143 requests were undecidable: none in 52 seeds, and at most 38 in one. 11 seeds were tainted.
The planted change gave `regressions` in 60, and `inconclusive` in the others. A seed takes about 9 s on four cores. Hundreds of seeds have not been run.

Earlier versions ran about 100 seeds, and found one fault: [a commit ahead of the rollback that it waited for](postgres-races.md#behind-a-rollback). They did not find the bug above in their 50 seeds before its fix.
The hostile replay also took its own sessions for strangers when one waited for a lock, and ended where a real replay goes on.

## Seed 1208

It leaves one request undecidable in turns, and that is the right answer. One `UPDATE` meets two bad rows, so the order of its scan decides between 23514 and 23505. The rig demands too much there, and the seed still fails.
Seeds 1058 and 100003 had been reported too, for an undecidable request and an inconclusive planted change. Each had neither in one more run.

## 317 more seeds

Four new ranges have the SQL of the false regressions that independent model-run tests had found. 317 new seeds ran, from 30 to 64 in each range from 80,000 on, and 30 below that. Fixes were made meanwhile, so they ran on seven builds.

| Seeds | Result | Cause |
|---|---|---|
| 90009, 90020, 90023, 90027 | mismatches | [a remade identity](bug-identity-remade-since-a-snapshot.md) |
| 210005 | mismatches | [`IF EXISTS` beside a commit](bug-if-exists-beside-a-commit.md) |
| 90046 | a lock wait | [a failure that kept a sequence's lock](bug-failure-keeps-a-sequences-lock.md) |
| 80010, 80018, 80038, 80054 | an inconclusive planted change | [`LOCK` in a routine](bug-lock-in-code-counts-as-a-handler.md) |
| 512, 90064, 200008 | up to four undecidable requests in turns, as seed 1208 | The open bug that `ordering/order-of-rows-picks-the-error` shows. These still fail the rig. |

Those of the first four rows have no mismatch and no lock wait after their fixes. No planted change gave `consistent`.
15 seeds' last run gave `inconclusive` for it: 13 have a taint, and in 100509 and 210013 one undecidable request probably kept a race from being settled.

The 35 seeds from 230,000 on imitate a capture in which an insert had once been ordered before the commit that freed its unique value. None of them waited for a lock. That was 1 capture in 119, so they do not rule it out.
The lock wait of seed 90046 needs a command that locks a sequence. Nothing shows that it is the one that [random rounds](postgres-races.md#table-locks) once gave.

A seed costs about 20 s of processor time with the quick compiler, once logins use one round of SCRAM. With the usual 4,096 rounds, logins were a quarter to a half of two of the JVMs' samples.
