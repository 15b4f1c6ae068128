# Harms and refusals that stay

Each was weighed again for a fix. The findings are from reading, and none of these ways was built.

## A start or stop fails a `NOWAIT`, or closes a deadlock

No full fix exists. Any read of a table holds `ACCESS SHARE`, and `LOCK … NOWAIT` fails without ever waiting, so no watcher sees it.

| Way | Why not |
|---|---|
| A gateway holds such a request until the readers have left | It delays a request that asked not to wait. It misses bypassing sessions, routines and a short `lock_timeout`, and a gateway reads no SQL outside a capture. |
| Copy the files with a base backup | It needs a physical replication login, copies every database, and the stop must still digest the tables. |
| Read on a standby | Production may have none, and the snapshot must be the primary's. |
| Lock all tables with `NOWAIT` ahead of `pg_dump` | A client that then queues for one puts the dump behind it, in a cycle that the server cannot see. |

**Test.** The marked `capture/start-fails-a-nowait`. [A later attempt](logins-and-locks.md) staged the deadlock, and did not fix it.

## `pg_cancel_backend` is lost between a query's statements

[The measured argument](postgres-split-queries.md#not-fixed-cancel-backend-is-lost) stands: the server discards the signal at each message boundary, and a probe needs such a boundary or a changed text.
A gateway could also watch for calls of that function, but it sees only those that pass it, and their argument is mostly computed from `pg_stat_activity`. **Test.** The marked `replay/cancel-backend-is-lost`.

## A start fails beside `COMMIT AND CHAIN`

A session joins a recording only outside a block, where it can be asked for its state without fixing a snapshot. At a chain's boundary a gateway could end the new, empty transaction, ask, and begin another like it.
But a cancel or timeout that hit that `BEGIN` would leave the client's later writes to commit one by one. That would risk production's data to spare a clear refusal. **Test.** The marked `capture/chained-commits-fail-the-start`.

## A deferred audit among several statements is a gap

Its trigger must see the whole query's text, so the query must go whole. Its statements then have no snapshots of their own, which an order needs. **Test.** The marked `proxy/deferred-audit-among-statements-is-a-gap`.

## Cold gateways are slow under thousands of new sessions

The time goes to compiling the recording code. A gateway could warm it only by running statements between probes, so on production itself with no client asking, or against a stand-in server whose replies would train the compiler on other paths.
No test can be steady: the effect is a latency that needs 6,000 sessions and 32 idle cores, and no count shows whether code has been compiled well.

## A slot past its limit loses all row changes

The slot must go, or it fills production's disk. A new one begins at a later commit, so the stream would have a hole, and every use of row changes needs the whole window. **Test.** The marked `row-changes/long-writer-loses-all-row-changes`.
A row of over 64 MiB was listed as another cause, and is none: `row-changes/large-row-keeps-the-row-changes`.
