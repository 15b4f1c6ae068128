# Writes that pass no gateway

## The problem

The first design counted transaction IDs. Every ID that ended in the window had to be a recorded transaction's, or be covered by an
allowance: so many for autovacuum, all IDs of the next 100 ms for a client's `VACUUM`, and any ID that no snapshot listed for savepoints.
Each allowance was a place to hide, and an ID says nothing of its database. `BypassIT`, run against f1a6460:

| Case | Then | Now |
|---|---|---|
| A direct `INSERT` beside a client's `VACUUM` | found, since its row stayed | gap |
| A direct `TRUNCATE` beside a client's `ANALYZE` | `complete` | gap |
| A direct `DELETE` while a client's savepoint is open | `complete` | gap |
| A direct update, later overwritten, while autovacuum ran | `complete` | gap |
| A direct `DELETE` from an unlogged table, beside an `ANALYZE` | `regressions` | `inconclusive`, with the cause |
| Another database's writes, row locks, a direct `VACUUM ANALYZE` | a false gap | complete, and a changed function gives `regressions` |

## Options

Only the last was built. The others failed on paper, for these reasons.

- **Account for every ID exactly.** SQL cannot ask for a subtransaction's parent, and an exception block takes any number of IDs.
  Telling them from top-level IDs needs `pg_stat_activity` in each probe, at a cost that grows with the connections. And another
  database's IDs would still look like ours.
- **Tuple counters against what was recorded.** They belong to one database, and count deletes. But a server process flushes them
  up to a second late, or later, so under load neither end of the window is a clean cut: the slack is a second's worth of writes. They
  also count the rows of failed statements, after which no probe can run.
- **Count the database's sessions.** It proves something only where nobody connects directly, not even to monitor.
- **Logical decoding** needs a changed setting. **A physical replication connection** does not, but it takes a sender slot, can match
  `synchronous_standby_names`, and with a slot lets a paused gateway fill production's disk.
- **Read the log's files with `pg_read_binary_file`.** Each heap record names its database, file and transaction, and each commit lists
  its subtransactions. The reader holds nothing on the server, and any node can carry on from a saved position. It needs a privilege,
  but no setting.

The price of the last is some 400 lines that know the log's format, which is not a promised interface. Every record's checksum is
checked, and a reader that fails only loses evidence. `DecoderIT` and `BypassIT` pass on 13, 15 and 18.

The allowances were deleted, not kept as a fallback: without the log, a stray commit that no row shows is a *doubt*. That costs users
of managed services, who cannot be granted the function. Their mismatches are listed, but the verdict is `inconclusive` once autovacuum has
analysed a table. So one `consistent` replay clears the doubt: whatever the capture lacks has then changed no result and no final row.

A doubt acts on the verdict and not on each request, because it is known only after the ordering pass has stamped them.

## What went wrong on the way

- The reader first checked the address of every page that it fetched. After `pg_switch_wal()` the rest of a file is zeros, so a base
  backup would have ended the trail. It now checks only pages that it reads from.
- The end of a session with temporary tables is a catalog change that no probe sees. It is told from a direct `DROP TABLE` by its
  commit record, which lists no file, and from `DROP VIEW` by the catalogs at the two ends.
- A later review ran three cases that this missed. A session that ended with only a temporary function or type was a false gap, so routines and
  types now count as views do. A view that a client made and another dropped directly is in neither catalog, and is now a doubt. A direct
  transaction that filled an unlogged table and ran `ANALYZE` looked harmless, so unlogged tables are now searched for every stray commit.
- A direct transaction could drop a temporary table and alter a lasting one, and pass for a session's end, since the rule was only that it added no
  catalog row. A clean-up may now touch only the catalogs that one does touch, and its commit record's invalidations may name no lasting
  relation. Under `wal_level = minimal` a commit has no invalidations, so it is a doubt there.

## A stop that is killed

The stop took its snapshot, stopped the gateways, and saved the snapshot only after the digests. Killed during those, its successor took
a later snapshot, and all that clients had written in between was unrecorded. That gave a gap in the test, and could hide as above. Now the gateways
record on until the snapshot is saved. Production pays for probes while the digests run, and the ordering pass stops reading at the snapshot.

## A command that outlasts the capture

`CREATE INDEX CONCURRENTLY` commits several times. When a capture stopped between two of those commits, the gateway had no record of the command
yet, so its commits looked like writes past the gateways: a false gap. Ending the live request at the stop would have given that record, but it would also have
let the client's next message in before the server had answered. So the stop writes a separate record for the command, and the live request goes on untouched.
