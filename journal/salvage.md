# Salvaging a capture

**Problem.** One killed gateway cost a whole capture, and the stop deleted its streams.

**Choice.** Rewrite the raw streams so that they look whole, and order them as any stop does. A session ends where its records do, less its open
transaction. What is then unrecorded looks like a write past the gateways, which row changes already bridge. The ordering pass gained one condition, for advisory locks.
The price is up to three more readings of the streams.

| Not built | Why |
|---|---|
| Gaps as events of the ordering pass | Every rule about locks and sessions would need a case for them. |
| Sharing blobs with the refused capture | The new one must outlive it. |
| A lasting connection that dates production's restart | It would hold up a smart shutdown. The WAL writer's start and the end of all sessions date it instead. |
| Ending a gap when a peer falls silent | It may still serve. Only a refused connection or a new owner of the port counts. |

An idle stream has a heartbeat, since its horizon would otherwise lie before its last transaction. A commit that cannot be bridged shows only after
ordering, and the indexes have fixed keys, so the salvage then starts again in a new folder.

**Left.** An early end has no digests. Blocks that were confirmed behind a lost one are unused until their sessions are greeted again.

## Ten minutes of `shop`

`bench/postgres-events`, once, at 1,000 requests a second, on five cores that also ran tests. One gateway was added, one drained, one paused for 20 s, and two killed.

| | |
|---|---|
| Salvaged | 531,333 requests, in 32 s |
| Missing | 1.1 s and 1.8 s, one for each kill |
| Unchanged server | `consistent`, with none undecidable |
| A trigger that miscounts some stock | `regressions`, with 22,472 mismatches |

That run had no extensions, fast-path calls, check of `xmin`, clock jump or restart of production, and its test user was a superuser. The benchmark now has all of these, with pg_cron,
pg_partman, pg_stat_statements and PostGIS on PostgreSQL 15, and pauses each of three gateways for 20 s. It ran once each way, at 400 requests a second, on four cores that also ran tests.

| | With a crash of production at the end | `--no-restart` |
|---|---|---|
| Salvaged | 229,070 requests, in 33 s | 235,217, in 50 s |
| Missing for the two kills | 0.9 s and 0.8 s | 0.9 s and 0.5 s |
| Lost before the crash | 1.3 s | |
| Unchanged server | `consistent`, with none undecidable and an unknown final state | The same, with an equal final state |
| The trigger | `regressions`, with 6,365 mismatches | `regressions`, with 6,617 |

The second kill follows the jump, so its figure [may be too short](bounds-of-a-gap.md). A first short run found two faults, each of which takes two events together:

| Fault | Cause | Fix |
|---|---|---|
| The salvage kept 28 of 37,247 requests. | Row changes that a restart had cut off were sealed with the start's keys alone. A job's first write to a new partition then seemed impossible to apply. | The salvage reads the later keys from production, as the slot's reader does at a stop. |
| The restore failed. | A plain user may create a trusted PostGIS, but not `COPY` even no rows into `spatial_ref_sys`. | That `COPY` may fail, since the base has the whole table too. Rows that then differ are named as left out. |

## What was wrong at first

- A kill's gap began where the last confirmed block was cut. Records still wait in their workers then, so in five of six kills up to seven answered transactions were lost
  outside the gap. It now begins at the stream's horizon. A long transaction thus lengthens the gap, and its requests are indeed missing.
- The benchmark's first minute was `inconclusive`, with eight partitions absent. A commit with no rows is dated by the next snapshot, so a job's `INSERT` came before its
  `CREATE TABLE`. An earlier date could put that ahead of a lock's release. So the `INSERT` attaches the partition too.
- The first planted change updated the base's rows, which a replay rightly refuses.
- A salvage that was killed between its opening and its verdict seemed to be recording. The verdict now comes first.
- Ending a gap when the process is gone has a price: the gap no longer covers a later life that never reaches the recorders. [Others now vouch for its absence](bounds-of-a-gap.md).
- Putting the verdict first shifted a simulation's schedule, which showed an older bug: a slice compared rows at its cut after its attempt was over, and
  their difference made the run `inconclusive`. A difference now counts only once the store has confirmed the attempt.

## What a second reader found

| Fault | Fix | Test |
|---|---|---|
| A session in a gap was not screened. Its `REVOKE` of a probe's function then failed other clients, and probing now resumes after a gap. | Its texts are read and announced too. One too large for the loop was [still passed unread](unread-statements.md). | `revoke-in-a-gap-ends-the-probes` fails without it. |
| A clock that was set back just before the stop made no gap if there was another. A salvage then dropped the tail without saying so. | That salvage is refused. | `salvage-refuses-a-misdated-end` |
| The mark for a dropped `COPY` piece could precede its session's greeting, so a salvage kept a `COPY` with no data. | The greeting is handed over first. | `RecordingTest` |

The first case for the first fault passed without the fix: a session that makes a gap inside a block stays screened until the block ends. Only a message that the screen itself turns away leaves it at once.
