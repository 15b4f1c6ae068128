# A physical clone as the test database

## The problem

A capture copied every row at its start, digested every row again at its stop, and each replay loaded them anew. On 4 cores, 1 GB took 11.8 s to start,
6.9 s to stop and 11.2 s to restore. That is hours for each terabyte, and the copy lacks production's bloat, statistics and indexes.

## Figures

`bench/postgres-clone --gigabytes 5 --seconds 15 --rate 2000 --clients 16`, one run on 4 cores of a busy machine, with syncs on. The data fitted in memory.
The left column is five times the figures above. 15 GB was not run, for want of disk.

| 5.1 GB | With a copy | With a clone |
|---|---|---|
| Start | 59 s on an idle server | 6.4 s under load, and no row scanned |
| Stop | 35 s | 5.5 s, with the ordering of 37,572 requests |
| `adopt`, once | | 19.8 s, with 661 commits to apply |
| Each restore | 56 s | 4.6 s |

The replay was `consistent`, with an equal final state. A template alone took a logical base's second restore from 11.2 s to 2.5 s, of which a second is the command's start.

## Where to recover to

Commits become visible in another order than the WAL has them, so some snapshots match no position. A start therefore prints a point between the slot's start and the first snapshot,
and `adopt` tops the clone up. The start waits for a whole second to pass, since managed services take no finer time, and then commits once, so that the recovery has a record to stop at.

Without row changes the target would have to be exact, and nothing could verify the clone or give the final state. `--no-copy` is refused there.

## Telling what a clone holds

A promoted clone gives the IDs that it lacks to its own transactions, and `pg_upgrade` uses thousands. They then read as production's commits.

| Option | Why not, or how |
|---|---|
| `pg_xact_status` alone | It is only an upper bound. The cases use up 3,000 IDs on the clone. |
| The system identifier, and the timeline's history file | `pg_upgrade` loses both, and only a superuser can read the file. |
| A marker row on production | Reprise writes nothing there. |
| Top up by upserts, so that the position does not matter | It doubles rows that have no key, and cannot tell a clone from inside the window. |
| **A random pattern of 33 empty commits and rollbacks** | Chosen for the origin. The commit log survives `pg_upgrade`, any user may read it, and a clone's own transactions do not have the pattern. The stop leaves a second one, which production and all that followed it until then have. |
| **The last commit that has left a row** | Chosen for the position. One scan takes a row for each recent `xmin`. A match proves that commit, and that no lower ID was used again. Later commits that only delete are proved by their keys' absence. |

That scan also shows rows that someone wrote after the recovery, unless IDs have wrapped around. The statistics' counters, which a recovery resets, show deletes too, until a crash or `pg_upgrade`.
An edit that both miss can look like a regression. Only a digest of production would find it.

A clone that is too early was made harmless for a while, if it had production's system identifier and had been started since the point. That was taken back in review: an old staging copy looks the same
after a restart, and would have lost its subscriptions and its archive. A refused server is now never changed before its origin is proved.

## The final state

Digests are sums. `adopt` digests the clone, applies the window's row changes to a scratch copy, and adds what they replace and leave. In place there is no copy, so it rolls them back,
which leaves dead rows. Shadow tables of only the touched rows would avoid both, and were not built.

## Templates

A template must allow connections, since `pg_upgrade` refuses a server with a closed database. So it is read-only by default, and each copy checks a hash of its definitions, and a row in an
unlogged table that a crash would take. An advisory lock around the first restore would let a paused command block the next one, so only the slices of one command wait for each other.

## The floor

A start and a stop no longer depend on the rows. On the test side, a copy takes 0.9 s a GB, and a replay still digests all rows at both of its ends, at about 6 s a GB and core.
For 2 TB on 32 cores that is 30 minutes of copying and 13 of digests, if the disks keep up. `--in-place` on a disk snapshot removes the first. The floor of the second is the rows that were written:
reaching it needs row changes from the test server too.

## Edits that the counters have lost

A delete before a crash, or an update after a wraparound and a crash, gave `regressions`.

| Option | Why not, or how |
|---|---|
| Doubt every clone that has crashed or been upgraded | Each first test of an upgrade would be inconclusive. |
| Compare with production's results and old rows | A wrong result looks the same whether the base or the server is at fault. |
| Pages' LSNs, or the clone's WAL | They need a superuser. Vacuum moves the first, and `pg_upgrade` drops the second. |
| **Account for transaction IDs** | Chosen. Any edit commits an ID above the last that is proved to be production's. A clone is verified if there is none, or if the counters cover them all. |

The counters cover everything while the server still runs from its recovery, and everything since `pg_upgrade` while they show that program's own work on the catalog. Its first ID is found from `template0`'s row.
We guessed a distance of 9, which missed one commit, and then 7, which doubted a clean clone. On 18 it is 8, and a case holds it from both sides.

An unverified clone is still adopted, and can be `consistent`. Its differences are inconclusive until a whole run on that very clone has had none: a clean run of the capture on another clone must not count.

The promise check's new job `states` then found a right clone in doubt. Its recovery had met no commit, and so left no time of one. The timeline's history now shows such a recovery, to a superuser. With that, all 24 cases hold.

Still missed: a delete in a superuser's session that turned `track_counts` off, and edits in an earlier clone that this one was recovered from, if it made them before the capture's end.

Both gave `regressions` when tried. The second is closed for a superuser: the timeline's history shows two promotions since the point, so the counters prove nothing (`clones/edit-in-an-earlier-clone-proves-nothing`).
Other users see only the timeline's number, which also grows with each clone that shared the archive.

The first is a limit (`clones/uncounted-delete-is-missed`). Its only trace in SQL is a transaction ID, and each automatic `ANALYZE` leaves one too.
