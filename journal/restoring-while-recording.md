# Restoring while a capture records

## The problem

Nothing began before `capture stop`, though the base is whole once `capture start` ends. On a database of 3 GB, the restore and the check of its rows were
two fifths of the time from the stop to the verdict. They grow with the database, so no work on ordering or replay would have shortened them.

The code hid why. Replays passed `loop, vault, folder` around and read the capture's records anew at each use, so no signature told what needs the end.
The capture got a type first: `CaptureStart`, `Segment` and `CaptureEnd`, in `postgres/state/stored`. The compiler then showed that a restore needed the end for only two things:

| Needed | Now |
|---|---|
| Production's last digests, which a restore stored beside the first | `BaseState.of` adds them when a run ends. A table that prints otherwise is off by the same sum at both ends. |
| Checks by what the sessions used: connections, roles, memberships, rights, row changes | Each replay makes them. The restore notes which roles the server had, which tells a role that was always missing from one that was dropped as the change to test. |

## What the replay does with an early restore

| Option | Work after the stop | Why not |
|---|---|---|
| Only allow the restore. The replay copies its template, as after any restore. | A scan to see whether the user has edited it, a copy, a scan of the copy | Three passes over the database remain, and three copies. Not built. |
| Keep a closed spare copy, and rename it | A scan | It needs room for three from the start, and the user's copy still needs its scan. Not built. |
| Take the database if it is untouched, and scan it | A scan | Built first. It was the last pass before the first request that grew with the database. |
| **Guard the tables, scan them at once, and take the database with that proof** | None | |

A database counts as untouched if its definitions' versions, its sequences' positions and the server's counts of written rows are as the restore left them, it has no session,
and all that a template depends on is the same. The counts matter for what no digest shows: a comment, or an update that changes nothing but the order of rows.
A new copy would have had neither. Any doubt gives the old way, and costs only time.

The counts are no proof of the rows, since a superuser can turn them off. So each table has a statement trigger from before the scan until the replay's own guard takes its name.
The proof also holds the triggers' and columns' versions and the tables' files, as `ALTER ... USING` changes rows with no write. Large objects and extensions' tables have no guard, and are still read.

A restore also notes the server's passwords, login rules and roles' defaults, as the baseline of a later change. A plain replay used to get a new baseline with its new restore,
so taking the database writes that again. Otherwise a password that was rotated during the window would make the run `inconclusive`.

Only an early restore is taken. The rule would fit any, but the manual promises that a replay leaves a database from `restore` as it is.

## Figures

`bench/postgres-verdict --scale 200 --seconds 48 --rate 1500`: 3 GB, 20 million rows and 430,000 requests, on 32 cores with one disk. The builds ran in turn, three times each, and all runs were `consistent`.
The host took cores from the second run of the new build, and from the third of the old.

| Seconds | 48cd55a3 | With an early restore |
|---|---|---|
| `restore`, while recording | refused | 30.6, 35.6, 29.0 |
| `capture stop` | 13.3, 13.6, 18.6 | 13.8, 20.7, 13.9 |
| `replay`, apart from its requests | 31.7, 35.7, 40.0 | 8.1, 10.8, 8.9 |
| Its requests | 9.0, 9.8, 10.9 | 7.6, 10.4, 8.0 |
| **From the stop to the verdict** | **54.0, 59.1, 69.4** | **29.5, 41.9, 30.8** |

The proof's own share was not timed at this size. It spares one scan, which took 0.7 s of a replay's 11 s at 450 MB.

### What it costs production

I expected nothing, since a restore only reads from the recorders. But in those runs, with production on cores of its own, its slowest 1% of transactions took 2.0, 0.37 and 0.50 s during the restore, and 6 to 7 ms outside it.
It kept its rate, and the median rose from 3.5, 3.8 and 3.2 ms to 3.7, 6.1 and 3.7. Both servers had one disk, and a restore ends with gigabytes of syncs.

The same runs with the test server's files in memory (`--test-disk /dev/shm --no-replay`) had no stalls, so the disk was the cause, and not the recorders' reads:

| Production's milliseconds | Outside the restore | During it |
|---|---|---|
| Median | 3.3, 3.0, 3.0 | 3.3, 3.0, 2.9 |
| Slowest 1% | 6.7, 5.7, 5.5 | 7.0, 6.5, 6.4 |

The guide says to give the test server its own disk. A production at its full rate, and recorders whose disk or link is already full, were not tried.

### What is left

One run at 450 MB and 53,000 requests on four cores, with the commands' stacks sampled, before the proof was added:

| Seconds | Step | Grows with |
|---|---|---|
| 0.7 | The stop's JVM and its first records | |
| 2.2 | `LastSnapshot`: production's catalog and a scan of every table | the database |
| 0.6 | Sealing the streams and the row changes | |
| 2.5 | Ordering, and the check for bypassing writes | the window |
| 0.6 | The replay's JVM and reservation | |
| 1.6 | Proving the database untouched and taking it, beside the plan. `Fingerprint.of` ran three times, for 0.3 s each, and now runs twice. | the catalog |
| 1.7 | `TestServer.prepare`, with 0.7 for the scan that is now gone | the catalog |
| 5.0 | The requests | the window |
| 0.9 | The final comparison | the database |
| 0.7 | The profile and the report | |

So two scans of the whole database remain, one on each server. I guessed that reading the capture's records once would show here. It did not: all decoding was under 0.3 s.

## Adopting a clone early

`adopt` can verify, top up and digest a clone from the row changes so far. The stop's signature proves that the clone has not taken production's place. Before the stop, production proves that itself,
by still being the captured server. A signature in mid-capture would leave aborted IDs that no gateway explains, and ordering counts those as lockers.

The last rows follow from all row changes, so a second `adopt` must come after the stop. It takes the path of an `adopt` that was killed. That leaves a copy and a load, and the replay's own copy and scan. This was not timed.

## A plan for segments

Steps 4 to 6 came out otherwise: see [following](following-on-postgres.md) and [the written rows](comparing-written-rows.md).

Each step can land alone, and the first three change no user's command.

1. **Give ordering its input as a type.** `OrderingPass` now takes a `CaptureStart`, an `EndState` and the streams. Split `EndState` into a `Seam` and the rest. A seam has what ordering reads: the snapshot,
   `after`, `unlisted`, the catalog, `altered` and the unlogged tables. The digests, `gained`, `made` and `lastWrites` serve only the verdict and `BypassCheck`. `written` is the exception: it is unused for decoded tables, so a capture without row changes stays one segment.
2. **Take the seam before the scan.** `LastSnapshot` saves one record after its scan, and the gateways record until then. With the seam agreed first, ordering can run beside the scan, and recording ends sooner.
   The price: a scan that a schema change overtakes can no longer take a later snapshot, and a killed stop loses its snapshot. So those tables' digests must come from step 6.
3. **Store a manifest for each segment,** at first only at the stop: a seam, the raw blocks' keys, a `Bookmark` and the WAL's parts. `RowPrefix.asLog` already reads a log up to a bookmark, and `KnownCommits.soFar`
   is a sealer's round in small: a snapshot, an LSN, the keys, and a wait for the bookmark. Bound each look-ahead by the manifests so far, and test with segments of one block.
4. **Write `Needs` and `RowUse` for each segment.** `StoredCapture.segments` then lists them, and `whole` folds them. `TestServer.acceptSessions` already takes one at a time.
   The other uses of `whole` are the list of what a follower must learn to do in steps: `Users`, `RowFunctions.install`, the ticket's races, `deallocates` and pace, and `Cuts`.
5. **Prepare from the start alone.** `TestServer.prepare` needs the end only for `tableMakers`, and the window for those facts. Split `Ticket` into what is fixed at the preparation and what each segment adds, and send the second with its pages.
   The early restore then goes on to install the stand-ins, and `replay --follow` is that restore, a preparation and a loop over segments. `Notifications` must learn its channels by segment too.
6. **Drop both scans from the minute after the stop.** Digests are sums, so a table's last digest is its first, less its written keys' old rows, plus their new ones. `RollForward.forecast` computes that on a second copy, segment by segment, which
   also finishes an early `adopt`. The test side needs the keys that the replay wrote, from a slot on the test server. The full scans then only confirm, after the verdict.
