# Copying the base in parallel

## The problem

One `pg_dump` and one `pg_restore` moved every row on one core, at about 90 MB/s, and a second pass took the digests. With 5,000 partitions and default settings, a start ran for 102 s and then failed with
"out of shared memory": its digest locked every partition and index at once. That lock table is shared with production's clients. [The figures](earlier-postgres-figures.md#the-base) are in the docs.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| `pg_dump --jobs` | It needs a folder as large as the base on the command's machine, and never splits a table. |
| One `pg_dump` for each table | It does not split a table either, and each reads the whole catalog again. |
| Binary `COPY` | Arrays and records of the database's own types hold OIDs, and not every type has a binary form. |
| **Text `COPY` of ranges of pages, with `pg_dump` for the schema** | Chosen. Digests add up, so the same pieces serve the start, the stop and the replay. |

A piece is also the unit of giving way. Before, one `ALTER TABLE` during the dump ended the whole try, and a fallback copied the base in three dumps. Now a table that has been copied may change freely, and the fallback is gone.
Beside twelve kinds of DDL, four starts of four succeeded at their fourth try, where they had taken five to seven.

- **Row order.** Pieces that load at once mix their pages, which lowers the correlation that the planner sees. So only tables of 256 MB or more are split, in pieces of 8 MB that are taken in order.
- **Indexes.** `pg_restore --jobs` builds one table's indexes in any order, and their order decides which error a bad row gets. So each table's indexes go to one of several programs.
- **Partitions** load through their root, because the hash of an enum changes in a restore.
- **Sequences** are read directly. By `pg_dump`'s rules an identity's sequence is dumped only with its table.
- **How many connections.** A server does not tell its cores. `max_parallel_workers` is the nearest thing, and can be set for one role, so there is no new option. Production gets half of it, which is slower than the target needs, and safer.

## Where the time goes

Summed from the servers' statement logs, for 1.75 GB:

| Step | Server time | Elapsed |
|---|---|---|
| Start: digests, with the check of the encoding | 11.8 s | 6.4 s on four connections, with the next two rows |
| Start: `COPY TO` | 6.7 s | |
| Start: checks that no table has changed | 0.6 s | |
| Restore: `COPY FROM` | 40 s | 4.7 s on eight connections |
| Restore: the index, then `VACUUM` and `ANALYZE` | | 1.4 s and 1.4 s |

So the rows move at 270 MB/s out and 370 MB/s in, and fixed work, the index and the vacuum bring the commands down from there. One load took 13.8 s alone and 40 s in eight shares: on this busy machine I could not tell
waits for the table's extension lock from waits for a core.

The digest costs production nearly twice what the copy does. The command could compute it from the `COPY` text, but would have to copy the server's hash and its quoting of records, which depends on the locale. I left that.

A stop of this base got slower by default, 6.6 s against 5.1 s. The server's own parallel scan had three processes and no pieces to set up.

## 5,000 partitions

| Cause | Before | Now |
|---|---|---|
| The catalog query scanned all columns for each relation, and a start runs it twice | 18 to 21 s each | 0.4 s |
| Hints were worked out for each partition's name, each time over all partitions | about 50 s, by the gap in the server's log | once |
| The start's trial restore attached every partition | 48 s in all | attaches none, if there are over 100 |

`ATTACH PARTITION` reads the bounds of all earlier partitions, under the parent's lock. With `pg_restore` alone it took 34 of 42 s, and a real restore still pays that.
