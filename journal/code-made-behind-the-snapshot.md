# Code made behind the snapshot ran with the rights of production's URL

**Problem.** `PlannedCode` read the catalog under the snapshot, and the server plans by the present one. On a large database hours pass between the two.
A user could also choose the moment, by holding a lock that the read waited for. `security/code-made-behind-the-snapshot-is-not-run` ran a plain user's function as the superuser
in four ways out of four: a new index, new statistics, a new body for an indexed SQL function, and a view in the table's place.

| Option | Result |
|---|---|
| Lock the table, then check | A reader's lock keeps out neither `CREATE INDEX` nor `CREATE STATISTICS`, and no lock keeps out a new body. The planner then still waits for indexes, which an open `REINDEX` holds. |
| Take `SHARE UPDATE EXCLUSIVE` | It cancels autovacuum, needs a right to write, and misses the new body. |
| `SET ROLE` | The code can undo it. In a parallel worker it still can, by a function's `SET` clause. |
| `COPY table TO`, which plans nothing | It has no ranges of pages and no `xmin`, and a stop would send all rows over the network. |
| Plan within a temporary `SECURITY DEFINER` function of the table's owner, and roll back | It would close the flaw. But it writes to production's catalogs for each piece, fires event triggers, and needs the owner's role. Built later: see below. |
| **Check the present catalog just before each query, and let no query wait** | Chosen. |

Only the last was run. The others are judged from how the server works.

`CheckedScan` asks a second session, which has no old snapshot, whether the names still lead to the same relations, and whether any of them has code that is not built in. Only then does it run `PlannedCode` again.
A find counts as being overtaken, so the next snapshot has it: a start is refused, and a stop leaves the table unread. Queries run with a `lock_timeout` of 1 ms. One that meets a lock is undone,
waits with no planning, and is checked again. Reads of sequences go the same way, since a view can take a sequence's name too. Columns are no longer written as `r.name`, which calls a function once the column is gone.

**A wrong guess.** At first the waiting reader kept no lock but the one that it waited for. `GivingWayIT` relies on a reader that holds a piece's earlier partitions, and
such a reader also cannot be starved by turns. So it takes them in order, as the query did.

**Left at first.** A commit between the check and the planning, about one round trip, is missed. A user who changes the catalog in a loop can hit that.

**Cost.** One catalog query for each piece and one for each query of it, and two round trips for the savepoint. Among 4,000 tables that query took 1.5 ms, in one run. No whole start was timed.

## Closing the window

A relay in front of the server (`_raced-reads.sh`) holds each query back, makes the code, and takes it away before the answer passes. So it wins the race every time, and no check sees anything.

| Option | Result |
|---|---|
| Keep the session's catalog caches as they were at the check | Any new lock makes it take in changes, even one on a catalog's TOAST table. Judged, not run. |
| Lock the catalogs | Writers free those locks before they commit, and all DDL would wait. Judged, not run. |
| `restrict_nonsystem_relation_kind` | It stops views, and not a table's indexes or statistics. |
| A definer function that reads the table itself | `FORCE ROW LEVEL SECURITY` or a `REVOKE` keeps the owner out, so an owner could force the unconfined way. |
| A definer function of a role with no rights | The planner parses indexed SQL functions as that role, which lacks their schemas. Judged, not run. |
| **A definer function of the owner, over a view of the URL's user** (`AsOwner`) | Chosen. The view lends the right to those rows, and all code runs as the owner, as in `ANALYZE`. |

What the code leaves in the session must not act later either. Settings and cursors go with the savepoint. Prepared statements do not, and the code could replace
one of the driver's, so that session names none. A cursor over the function is safe, since an active portal cannot be closed.

**Cost,** from one `psql` run each on a busy machine. Making the objects took 0.6 to 1.1 ms, and 2 to 2.5 ms the first time. Each query logged 7 to 44 KB, with full pages.
Copying 500,000 rows of three columns took 528 ms against 248 on PostgreSQL 15, and 492 against 234 on 18. Digests are summed inside the view, so they pay nothing by the row, but they get no parallel workers.
No whole start was timed. A cursor that the function opens would save the cost by the row, but `COPY` cannot read one.

**Two things that we had missed.** The objects take transaction IDs, and the order takes any unknown ID for someone who may have held rows. So the start saves its own
(no test shows the effect yet). Those of a stop's abandoned try are not saved. And the relay showed that `pg_dump` queries every sequence by name, even with no data section.
`--schema-only` would stop that, but drops the `REFRESH` entries, so `Dump` excludes sequences by pattern.
Among 2,003 sequences the dump was the same and queried none, and took 2.2 s against 0.6, in one run on a busy machine.

**Left.** docs/reference/postgres-restore.md lists it. Two expected failures show a URL that cannot act as the owner, and `pg_dump`'s read of an extension's table.
