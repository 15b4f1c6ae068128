# First causes

## Problem

One lost write is read again and again. With `--inject lost-write`, 100,000 requests of `hot-table` on 10 small tables
gave 9,574 mismatches. A list of those sends nobody to the bug.

## Rules tried

Mismatches come in request order, and each is looked up in maps of what was wrong before. The pass is deterministic and
its maps are bounded.

| Rule: an earlier mismatch explains this one if it was | First causes in that run |
|---|---|
| in this transaction, in that of the commit that this one read from, or on the same single row | 1,876 |
| that, or on the same range, on a row inside this range, or a reader by key of the same commit | 257 |

Transactions alone are not enough, because a lost write is silent: its transaction has no mismatch, and nor has the
`SET quantity = quantity + 3` that carries the wrong value on. Every later reader then has a clean source. Single rows
are not enough either, since each range over a wrong row starts again.

A wrong guess: commit f6e0c35 blames the 1,876 on every statement also reading its table's definition. The engine
replaces that read with the first read of rows, so only statements that read no rows have it. The drop came from the
rules for ranges and for readers of one commit, which that commit also added.

Whole-table reads never explain each other. On PostgreSQL many statements have table objects, and one wrong function
would hide every other on that table.

Not tried: following wrong values through transactions that had no mismatch. It needs a pass over the whole capture, not
only over the mismatches.

## Rows outside the stamp

A faulty database can lead a request to rows that are in no stamp. They then race with other sessions, and the mismatches
differ from run to run. Counting rows caught only a statement that wrote *more* of them. Four histories of three statements, each
replayed in 20 orders on a changed base, showed what was left:

| History | Different lists of mismatches, before | After |
|---|---|---|
| `UPDATE ... WHERE v = 10` finds another row | 4, one of them empty | 1 |
| `SET k = v` moves a row to another key, which another session inserts | 4 | 1 |
| `LIMIT 1` scans past the key where production stopped | 2, one of them empty | 1 |
| `SELECT k ... ORDER BY v`, after two rows have swapped their `v` | 1, and it was empty | 1 |

The last is no race but a silent match. The digest held the rows as a multiset and the sort keys as a sequence, and nothing tied
a row to its key. With the key among the columns that needs no tie, and the only test had it there.

| Option | Why not |
|---|---|
| Copy each commit's stamp into the plan's pages | It covers commits only, and teaches the planner one back end's keys. |
| Hash every statement's reads | 5 bytes on every request. It also makes the engine's way of stamping part of the stored format. |
| Tie rows to keys in the digest | It changes the digests that old captures hold. |
| **A witness in the request's context, only where the data chose the keys** | chosen |

A witness costs 5 bytes on a commit that writes, which is a tenth of the reference workloads' requests. An older release refuses
the flag by name. A commit that strays is no longer sent as a trial: the first history shows that a trial's answer races too. It is
rolled back in the gateway. A hash cannot tell a subset from another set, so a transaction that writes fewer rows is rolled back as well.
That adds knock-on effects and no first cause.

One more way out of the stamp needed no witness. When a statement that failed in production succeeded, the statements after it ran,
though production had refused them and so stamped nothing. The transaction is now aborted where production's was.

## Statements that stopped short

A statement that failed part-way in production had stamped only the rows up to there, and a key update that moved no row had no witness.
On a faulty database either can go on to rows that nothing orders. Seven such histories in `StampsTest` each gave more than one list
of mismatches over 20 orders. In several, one list was empty: the statement met the same SQLSTATE on a later row. So first causes could vary, and a bug that
showed nowhere else could be missed in one run and found in the next. A bug-free database was never blamed, since there the statement stops where it did.

| Option | Why not |
|---|---|
| A witness of a failed statement's reads | A change of the engine's page sizes would then be a mismatch on old captures. |
| Every failed statement reads its whole table | An insert that expects its duplicate key is common, and would wait for every writer of the table. |
| **Only a statement with keys still to come reads its whole table** | chosen |

That only adds edges, and changes no format. Older captures keep their stamps, and the race with them.

Still open: a key update that moved rows in production and now moves them elsewhere is a mismatch in every order, but if a later row
fails too, the SQLSTATE can vary. The verdict does not, which `StampsTest` checks, so it was left: a fix would order every key update against its whole table.

A `DROP` or `TRUNCATE` of several tables that failed on one had not read the tables after it. On a faulty database it was a mismatch in some orders only. It now reads all their definitions first.

## Keeping the page small

The tally keeps counts for 10,000 shapes and examples for the first 30. A shortened result keeps the rows that the other
side lacks: the first version kept the first three rows, which for a range of ten often showed two identical results.

The templates are compiled by the build, so a report needs no compiler at run time.
