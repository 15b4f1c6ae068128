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

## Figures

`bench/postgres-verdict`, with `--follow` for the new build and a restore during the window for 25fca91e. It is one run of each, so small differences mean nothing.
The three loads ran side by side on one machine with one disk, on 8, 8 and 16 of its 32 cores. Every run that ended was `consistent`.

| | pgbench, 157 MB | pgbench, 2,251 MB | `orders`, 180 MB |
|---|---|---|---|
| Options | `--scale 10 --rate 300 --seconds 80` | `--scale 150`, otherwise the same | `--workload orders --scale 50 --clients 200 --rate 8000 --seconds 90` |
| Requests | 145,000 | 144,000 | 743,000 |
| 25fca91e: from the stop to the verdict | 21.1 s | 21.5 s | cut off, after about 90 s |
| The follower's lag: median, and range | 10 s (5 to 13) | 9 s (5 to 13) | 13 s (9 to 15) |
| **From the stop to the verdict before the scans** | **6.0 s** | **6.2 s** | **11.6 s** |
| To the end of `capture stop`, with production's scan | 5.0 s | 7.5 s | 9.5 s |
| To the end of the replay, with both scans and the report | 7.8 s | 10.6 s | 21.6 s |
| Production's median latency: before, and with a follower | 2.6, 3.4 ms | 2.5, 3.3 ms | 0.7, 1.6 ms |
| Its slowest 1% | 9, 21 ms | 8, 28 ms | 33, 30 ms |

A database 14 times larger left the early verdict where it was. What grew was the scans, by 2.5 s for the stop and 2.8 s in all, and the start and the restore, which come before.
At these sizes nearly all of the gain is following's, and the early verdict's own is 2 to 4 s. Both databases fitted in memory, so what it gains on a larger one is only inferred.
With `orders` the last 10 s are too long for a scan of 180 MB. They include a second reading of 400 tables' definitions, the query plans and the report, and were not broken down.

Production was slower with a follower. The benchmark puts all nodes on production's cores, and they now order, plan and replay during the window. Separate machines were not tried.

Ten generated workloads were followed with segments of 0.2 s: seeds 1000 to 1004 and 210000 to 210004, the odd ones with the planted trigger.
All ended as their stored captures did. Six had an early verdict, and the scans changed none.

## What is left

- A stored capture's replay still ends with its scan. It has no use for an early verdict that the scan follows at once, but slices would: each reads every table twice.
- One table that differs by a doubt forfeits the early verdict for all.
- A fault check killed a stop in its late scan, which lost the last rows of an updated table with no replica identity: they do not follow from row changes. The stop now scans such tables at once.
  It knows them by the server's counts, so that a log with no key can still wait. Those counts lag by seconds.
- A resumed follower, and one with differing rows, had no early verdict. [They do now](checking-overwritten-rows.md#the-early-verdict).
- One thread decodes and hashes. Its limit was not measured.
