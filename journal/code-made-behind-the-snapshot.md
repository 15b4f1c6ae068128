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
| Plan within a temporary `SECURITY DEFINER` function of the table's owner, and roll back | It would close the flaw. But it writes to production's catalogs for each piece, fires event triggers, and needs the owner's role. Not built. |
| **Check the present catalog just before each query, and let no query wait** | Chosen. |

Only the last was run. The others are judged from how the server works.

`CheckedScan` asks a second session, which has no old snapshot, whether the names still lead to the same relations, and whether any of them has code that is not built in. Only then does it run `PlannedCode` again.
A find counts as being overtaken, so the next snapshot has it: a start is refused, and a stop leaves the table unread. Queries run with a `lock_timeout` of 1 ms. One that meets a lock is undone,
waits with no planning, and is checked again. Reads of sequences go the same way, since a view can take a sequence's name too. Columns are no longer written as `r.name`, which calls a function once the column is gone.

**A wrong guess.** At first the waiting reader kept no lock but the one that it waited for. `GivingWayIT` relies on a reader that holds a piece's earlier partitions, and
such a reader also cannot be starved by turns. So it takes them in order, as the query did.

**Left.** A commit between the check and the planning, about one round trip, is missed. A user who changes the catalog in a loop can hit that.

**Cost.** One catalog query for each piece and one for each query of it, and two round trips for the savepoint. Among 4,000 tables that query took 1.5 ms, in one run. No whole start was timed.
