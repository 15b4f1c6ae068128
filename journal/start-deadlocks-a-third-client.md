# Two narrower deadlocks beside a start

**Found by** a review of [the earlier fix](start-closes-a-deadlock.md). Both gave a client 40P01, once the guard's longest rest was staged.

| The failed client | Cause | Fix |
|---|---|---|
| A third one in the cycle | The dump waited for a migration that did not wait yet, so the guard let it. | The guard ends a reader that holds a table and waits, once any client has waited for a quarter of `deadlock_timeout`. |
| The migration | The dump was still reading the catalog, and then took its first lock and met the migration's within one rest. | The guard ends a dump that holds no table yet, if a holder of an exclusive lock waits. |

A repeated read first waits, with no lock, for all holders of exclusive locks while any client waits.

**No full fix exists.** A cycle needs only a reader that waits while it holds a table, and `pg_dump` has no `NOWAIT`. What is left is a dump that connects, locks and is waited for within
one rest of the guard, which is usually 10 ms, just as a client's check falls due. Any other reader of two tables has that chance at all times.

**Cost.** Beside a migration and a waiting client, the dump starts over sooner.

**Test.** `capture/start-deadlocks-a-third-client`.
