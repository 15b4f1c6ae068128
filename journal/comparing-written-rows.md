# A verdict from the written rows

## The problem

After a stop, production scanned every table, and then the test server did. With the ordering and the replay done while the capture records, those two scans were all that grew with the database.

## Options

The hard half is to show that the replay wrote nothing else.

| Option | Why not |
|---|---|
| Hash production's written keys on the test server, and compare the servers' counts of written rows | Counts include aborted writes, and a write to the wrong row counts like one to the right row. It also reads each written row at random, after the stop. |
| Row triggers that note keys | They would slow each write that the run is to time. |
| Digests by page, and the pages that the WAL names | Gigabytes of digests for terabytes, and vacuum dirties pages too. |
| **Decode the test server, and cancel its changes against production's** | It needs `wal_level = logical` there, which production has too. |

None but the last was built. It reads no table, and its work is done while the run goes on, so the stop leaves only the last segment's.

`NetDifference` keeps, for each row on which one side is ahead, a hash of each side's last version. It drops a row once both agree. Production's changes are read just ahead of the test server's, so few rows are open.

- Equal multisets of changes would be simpler, and wrong: two updates of a row in another order leave another row. A mended write also has one change more.
- Dropping a row as soon as the hashes agree is sound, but a side that is ahead may have come back to an earlier value, as a status does. The row would then seem to differ at the end. So the counts of changes must agree too.
- An update leaves out large values that it has not changed. Its hash is then chained to the row's earlier one.

It only ever proves a table equal. A difference may be a write that changed nothing, so the scans decide, and name the rows as before.

## Production's scan

The stop could not simply end the capture before its scan: a killed stop, or a `TRUNCATE`, would lose the digests for good, where it used to take a later snapshot.
So it defers the scan only if a follower with a slot has asked, and only for tables that nothing but writes has changed. For those, `RollForward.forecast` can work the digests out on any restore, which is the fallback.
Other captures stop as before.

The early verdict is printed and not stored. A run has one stored verdict, which has had both scans.

@@FIG@@
## What is left

- A stored capture's replay still ends with its scan. It has no use for an early verdict that the scan follows at once, but slices would: each reads every table twice.
- One table that is updated with no replica identity, or one that differs by a doubt, forfeits the early verdict for all.
- One thread decodes and hashes. Its limit was not measured.
