# Checking the promises from outside

This is a model-made check, by models that wrote none of the product.

## The problem

The fault tests were written beside the product. They share its build, read captures with its classes, and watch the gate
from inside. A wrong belief could sit in both, and speed work was changing the commit path, the gate, the planner and the
PostgreSQL proxy. So `tools/check-promises` was written from the docs alone, in Python on libpq, and uses only SQL, the commands,
`/metrics`, the documented file formats and PostgreSQL's own log.

## The promises

These come from the project's brief, the README and docs/.

| Promise | How it is judged |
|---|---|
| No confirmed commit is lost | Each write appends a unique tag to a list. In production's final lists a confirmed transaction's tags stand once, a failed one's never, and an unknown one's all or none. |
| Snapshot isolation, in real-time order | Each read must be a prefix of the final list. Each snapshot and commit is a moment between its request and its answer, and all of them must fit one order. |
| The base and the end are exact | The test database after `restore`, and after a clean replay, enters that order as a read made during `capture start` or `capture stop`. |
| A complete capture holds every answered request | A read of an empty table ties an exported session to a connection. From there each request's kind and each commit's rows must match, with none left over. |
| Anything less is a gap, and is refused | A gateway is killed, or sent 160 MiB while two recorders are away, and `stop`, `plan`, `export` and `replay` must exit 3. On PostgreSQL a write past the gateways must make a gap too, and a server's clock set back may, if the gap names the clock. A gap with no such cause fails, as after a backlog of 48 MiB. |
| Captured means durable on two of three | Counts never fall while recording. After all faults each export has the same hash, and `verify` finds two copies. |
| Production never waits for a recorder | While only recorders fail, one or two at a time, no second passes without a commit. |
| Plans are identical | The same digest for 1, 3 and 16 workers, and the same edges for 1, 7 and 40 chunks, with planners and the command killed. |
| The graph is sufficient | For each value that a client read, the graph must have a path from the last commit in it to the snapshot, and from there to the next commit in the final list. |
| No request starts before its predecessors end | A commit that a reader sees in mid-replay brings all commits before it in the graph. On PostgreSQL, also each statement's first and last line in the server's log. |
| Each write takes effect once | Every state of the test database is a prefix of production's lists, and the last holds each captured tag once. PostgreSQL's log has each statement once. |
| No false mismatch | Clean runs are `consistent`. Beside a planted bug, requests that it cannot touch are not reported. |
| Each mismatch is reported once, with a path | The check works out which reads of insert-only rows must differ: on the store those that `lost-write` lost, on PostgreSQL those that a changed function alters. Each path must follow edges or a session, from the commit that inserted the row, and `expected` must be what the client got. |
| A lost agent stalls others for under 2 s | While only agents fail, both `longest_stall_ms` and the time in which a reader sees no progress. |
| Someone else's write is never a regression | One is made 4 s after `replay` starts. |
| A damaged copy is repaired, and a lost part is refused | A byte flips in every block and base part, on each recorder in turn. Exports keep their hash, and `verify` ends with three copies. With all three copies flipped, each command that needs the part exits 3 and names it. |
| `pause`, `cancel`, `--until` and Ctrl-C | A reader sees no progress from a second after `pause` or `cancel`, though an agent is killed in the pause. A cancelled run is inconclusive, and leaves no session on PostgreSQL. After `--until N` exactly the commits up to N are there. A stopped run resumes as `consistent`. |
| A jump of the wall clock changes nothing | All the other rules hold under jumps. A paced replay lasts as long as its window, with a jump in the capture and two in the replay. Forty small forward jumps under load make no gap, and a jump back just before `stop` leaves a gap or every request. On PostgreSQL a test gateway leads to the database that `restore` has just named. |
| First causes are stable | On the store, `lost-write` has the same ones flat out, and paced with four nodes killed. |
| On PostgreSQL, what matches was repeated exactly | A function writes the rows of results to the test server's log. No more results may differ from production's than the report calls undecidable. `final_state` must agree with the check's own hash of each table. |
| Exit codes, and `--resume` | Each code fits its verdict. Killed commands are run again, and every job must end. No node may stop by itself, except with 4 on a full disk. |
| `--resume`, from the first moment | `replay` is killed 36 times: at drawn times, and as its `info`, its term and its first checkpoint reach a recorder. Some kills have a test gateway paused, or hit the first `--resume` too. Each run that exists must end as `consistent`, with production's rows. |
| A jump of the test server's clock costs only time | It is set back in a lock wait that a regression makes, and 50 times a second during tries. Each run must end within 60 s, with the right verdict. Forward jumps past a client's own timeouts make no mismatch, nor does a server's process that stands still for as long. |
| Two rows with one key make no false mismatch | 16 ways to see a key twice, each replayed unchanged and then under three other plans. A control with no such key stays `consistent`. |
| `drain`, `down` and racing stops lose nothing | The capture's count lies between the requests that were surely and possibly in the window, and it replays as `consistent`. All stops print one verdict. |
| A replaced store gateway repeats no session ID | It is drained, emptied and started 40 times in one capture, with one session in each life. The export must have them all, and replay as `consistent`. |
| What is in the way is refused | A second capture, a taken name, a second replay, a `restore` or `delete` during one, and `--no-restore` on a used database give their exit codes. Two-phase commit replays as `consistent`, and makes a gap if it has no `BEGIN`. So does a `DO` that commits, without row changes. |
| The same input gives the same output | A shuffled export imports to the same graph, `generate` repeats itself, and `stale-read` and `phantom` give the same mismatches paced and flat out. |
| `capture start` holds clients for at most a second | The longest statement while a transaction of 1.7 s is always open |
| What reaches outside is not run again | Files that a `COPY` and a routine's `COPY … TO PROGRAM` wrote do not come back. Nine statements that change what production's databases share must leave the test server's as it was. |
| Values and passwords stay private | A marked value is in `mismatches`, and not in logs, metrics, arguments, `junit.xml`, `replay`'s output or anything made with `--no-values`. Nor is a secret. The cluster folder's entries are private, and a client of another machine is refused without TLS. |
| The release's data opens whole, and its docs' commands work | See [The release](#the-release). |

Not checked:

- `check`, `roles`, `headroom`, packs and the control server; prepared transactions and bypassing jobs' changes to the schema under faults;
- speed and memory figures, `compare`'s findings, the reports' pages, and `import`, `generate` and `drain` in the storm;
- torn writes within a block, a flipped byte outside a recorder's blobs and a store's log, and a full disk under PostgreSQL itself;
- the scenes and the staged jobs on several machines, and first causes on PostgreSQL;
- *which* PostgreSQL requests are undecidable, since the check uses only their number; what reaches outside the database by other ways than `COPY`; passwords in SQL; roles, policies, extensions, large
  objects and lasting schema changes;
- keywords as names, column aliases, `SET DEFAULT` and `DETACH PARTITION`; `SET transaction_read_only`, a `+` in a URL, `load`'s exit code, a message of over 256 MiB, and a cancel on the test server;
- PostgreSQL 13, 14, 16 and 17, a partition of more than 12 s, and the brief's size: a capture here has under 100,000 requests, and there are three agents.

The order check is weaker on the store. No log there is independent of the product, so an early read shows only as a mismatch, and an early
commit only in a later state or in one of about 20 that are read in mid-replay.

## A run

A run does one of five jobs, and takes about nine minutes. [The tool's page](../tools/check-promises/README.md) says how to run a whole round.

| Job | Clients | Does |
|---|---|---|
| `lists` | 8 throughout and 40 more during each 20 s capture, with keyed reads, ranges, updates, upserts and inserts | Captures, plans and replays in the storm. Later replays are also paused and resumed. |
| `sql` | 32 during each 8 s capture, in a shop with joins, views, foreign keys, triggers, savepoints, row locks, scans, serial keys, partitions, COPY and pipelines, at three isolation levels | The same, on PostgreSQL. Five captures in six add one of 27 risks, such as `MERGE`, `SKIP LOCKED`, a deferred constraint or `TRUNCATE`. Those are replayed twice, since the first replay may settle their races. |
| `scenes` | as in `lists` | With no storm, on one machine: full buffers, flipped bytes in known places, steering, first causes and jumps of the clock. |
| `cases` | up to 12 | With no storm, on one machine: the short cases in the table above, from `--resume` on. |
| `jumps` | up to 32 | 42 PostgreSQL captures, each with jumps at a chosen place: in a statement, in `start` and `stop`, and with a gateway idle, paused or drained. |

Clients use all three protocol modes. A capture takes one risk only, because a taint spreads to most requests and would hide any false mismatch.
A clean replay with a risk may be inconclusive. One without must be `consistent`, and no clean replay may have a mismatch.

The storm begins mildly: for 85 s one recorder and then one agent at a time fails. For the next 365 s any node is killed or paused about every 2 s, and
every 40 s one disk of each replicated group comes back empty, old or with a flipped byte, at times while its peers are killed too. With an even seed, a byte
flips every second on one recorder. Two in five long commands draw a time at which they get kill -9. Each machine's clock jumps about every 16 s, by 0.3 s
to a day either way, and its disk is full for about 10 s in 80.

| Set-up | Machines | Besides those faults |
|---|---|---|
| Store, one machine | 8 cores | In some runs a power loss, and a disk of 100 operations a second |
| PostgreSQL 15 or 18 to 18, one machine | 6 or 8 cores | The same |
| Store, several | 6 of 3 to 6 cores, with TLS | Five partitions, two of them one-way; power loss of all, and of one; disks of 20 and 60 operations a second |
| PostgreSQL 15 to 18, several | 5, with TLS to the gateways | The same |

All were virtual machines, on which a power loss drops Reprise's unsynced writes. PostgreSQL was killed by it, and kept its own. After most power losses one disk of each group came back empty. The rounds up to
2fdb5a7 had the job `lists` only, with no jumps, no full or slow disks and no flips on recorders.

## Can it fail?

| Trial | Result |
|---|---|
| `check plant` spoils a good record: in 19 ways for `lists`, 7 for `sql`, 11 for `scenes`, and one for each rule of the staged jobs. One of them is a real `--unordered` run. | At 162bc8a all 171 were caught, on 14 records, and at a96d4ec all 153. Before that, 305 of 306: see [Mistakes of the check](#mistakes-of-the-check). |
| The scenes with small jumps under load, and with a jump back just before a stop, on a6318e5 | A gap with no cause, and a complete capture with 137 of 200 requests |
| A build whose gate lets one request in 500 pass early, on PostgreSQL | 80 requests or states out of order, a wrong end state and false mismatches |
| A build that forgets a ticket's commit | 501 false mismatches after a new attempt. No write came twice, since the repeat lost its conflict. |
| A build that never syncs, with a power loss | The tables were gone, and the job never ended. |

## Rounds

Each seed was run once. The counts are sums over a round's runs.

| Commit | Runs | Kills, pauses, spoilt disks | Confirmed commits | Values read | Requests matched | Gaps | Plans | Clean replays | Planted mismatches | Broken |
|---|---|---|---|---|---|---|---|---|---|---|
| f1a6460 | 4 | 287, 320, 57 | 268,447 | 1,277,743 | 812,762 | 4 | 59 | 15 | 1,722 | none |
| 595e0c0 | 4 | 343, 368, 77 | 273,524 | 1,296,466 | 691,847 | 7 | 49 | 13 | 2,071 | none |
| bad49eb | 2 | 160, 207, 36 | 125,466 | 588,714 | 325,570 | 3 | 27 | 7 | 875 | none |
| 8b330b2 | 4 | 308, 402, 75 | 270,551 | 1,283,504 | 625,766 | 7 | 49 | 13 | 1,656 | none |
| 669ae69 | 4 | 316, 399, 69 | 258,334 | 1,229,329 | 688,039 | 6 | 54 | 14 | 1,957 | none |
| b6f3bb0 | 6 | 468, 619, 108 | 439,397 | 2,071,764 | 1,221,443 | 9 | 86 | 22 | 3,938 | none |
| 2fdb5a7 | 4 | 323, 384, 70 | 255,612 | 1,213,793 | 684,351 | 6 | 44 | 12 | 2,220 | none |

2fdb5a7 is one small fix after b6f3bb0. The runs at b6f3bb0 are the four set-ups, and two more on one machine without power losses, one of them from PostgreSQL 18 to 18.
An earlier try from 18 had an older `pg_dump` on its path, which `capture start` rightly refused. In those two rounds a lost agent stalled a replay for at most 0.81 s.

At f1a6460 the check was still being written: its PostgreSQL run on several machines, and one on one machine, broke off on mistakes in their
set-up and are not counted. At 669ae69 one PostgreSQL replay was so slow that it ran into the storm, so that run says nothing of stalls.

At 8b330b2, pgbench also ran 64 clients on two branches, through two gateways on two machines, one of them paused for a moment. All 18 captures,
in three protocol modes and two isolation levels, replayed as `consistent`: 464,342 requests.

At bad49eb the store's run carried a row of 400 kB that was overwritten all the time, so that checkpoints ran under the faults. Three began,
and two were completed.

### With the wider faults and SQL

A first round with these jobs, before e98888a, made the first five findings below. Its counts were not kept. The later rounds each had
the job `lists` on all four set-ups, `sql` on both of PostgreSQL's, and `scenes` on the store and on PostgreSQL.

| Commit | Runs | Kills, pauses, spoilt disks | Jumps, full disks | Confirmed commits | Values read | Requests matched | Gaps | Plans | Clean replays | Planted mismatches | Runs that broke a rule |
|---|---|---|---|---|---|---|---|---|---|---|---|
| e98888a | 12 | 751, 1,073, 146 | 494, 89 | 564,711 | 2,621,202 | 1,452,882 | 20 | 128 | 66 | 12,025 | 1, by finding 6 |
| a6318e5 | 14 | 853, 1,346, 164 | 538, 98 | 626,330 | 2,910,879 | 1,272,429 | 33 | 115 | 95 | 12,457 | 3, by finding 6 |
| a96d4ec | 16 | 901, 1,423, 170 | 641, 98 | 639,422 | 2,983,054 | 1,358,323 | 25 | 133 | 115 | 13,421 | 2, by findings 9 and 11 |
| 162bc8a | 16 | 862, 1,433, 170 | 624, 97 | 617,267 | 2,878,786 | 1,363,401 | 23 | 134 | 115 | 16,127 | 3, by finding 12 |
| 5bb70f4 | 14 | 556, 773, 102 | 342, 48 | 413,406 | 1,942,987 | 983,707 | 12 | 83 | 72 | 8,046 | 2, by finding 11, and 1 by finding 13 |
| 8a2c0d8 | 16 | 1,070, 1,572, 173 | 672, 98 | 564,216 | 2,664,298 | 1,194,690 | 23 | 121 | 101 | 9,543 | 1, by finding 11 |
| 2947e1e | 16 | 978, 1,566, 179 | 664, 104 | 519,456 | 2,467,530 | 1,203,119 | 17 | 115 | 99 | 9,786 | 2, by finding 17 |
| 86825e6 | 16 | 995, 1,548, 183 | 654, 106 | 572,256 | 2,710,075 | 1,230,072 | 24 | 128 | 105 | 10,753 | none |
| 776fc70 | 16 | 949, 1,564, 182 | 664, 106 | 431,033 | 2,136,988 | 894,388 | 25 | 115 | 98 | 4,992 | none, but see the staged case below |

Commits, values and matched requests are those of `lists` and `scenes`. About 2,000 bytes a round also flipped on recorders. Two replays at 2947e1e had
false mismatches, and no other in these rounds. A lost agent stalled one for 1.26 s at 162bc8a, for 1.21 s at 2947e1e, and otherwise for at most 0.3 s.

At a96d4ec, two of the runs are short ones of 200 s, for the three risks that the others had not replayed. Of the 115 clean replays, 107 were
`consistent` and 8, all with a risk, `inconclusive`. The run that met finding 9 could not end. Its last reads and exports were then taken apart from
the job, so that the other rules could be judged, and they held.

The rounds at 162bc8a and 5bb70f4 were run by a model that had written none of the check, with new seeds. At 162bc8a two runs were again short ones, so that all 26 risks
were replayed. Its 115 clean replays held 3,024,810 requests, and 8 were `inconclusive`.

The round at 5bb70f4 was cut to fit the time left. Its runs lasted 300 s in place of 450 s, and had no power loss of all of several machines at once.
They had one partition fewer, and slow disks on several machines only. Its jar was that of 162bc8a, with the five changed source files compiled into it.
The PostgreSQL `scenes` met finding 13 and never ended, so it is not judged or in the sums. The plants had finished on 6 records, and all 42 were caught.
Which risks it covered was not counted.

The rounds at 8a2c0d8 and 2947e1e were full waves on Maven's builds, with seeds from 6100 and from 7000. A third model ran them, and added the graph's rule and
the staged jobs. The 16 runs replayed 23 of the 27 risks at 8a2c0d8, and 25 at 2947e1e. There four more runs of 200 s, which are not in the table, replayed the
other two and broke no rule. Of the 99 clean replays at 2947e1e, with 2,296,247 requests, 89 were `consistent`, 8 with a risk `inconclusive`, and 2 `regressions`.
The graph had a path for each of 1,215,989 commits that a read saw or missed. In each wave all 191 plants were caught, and so were those of the staged jobs.

The round at 86825e6 was a full wave on Maven's build, with seeds from 8026. A fourth model ran it, and changed nothing in the check. Of its 105 clean replays, with
2,484,803 requests, 97 were `consistent` and 8 with a risk `inconclusive`. The graph had a path for each of 1,245,455 commits. The 16 runs replayed 24 risks.
Four runs of 200 s, which are not in the table, replayed the other three and `timeout` again, and broke no rule. Two things went amiss in the check:

- After the power loss of seed 8036, `pg_ctl` took the killed server's lock file for a live one's, and that run missed its last 200 s of faults. It was carried on, and broke no rule.
  The seed was then run again in full, and only that run is counted.
- Of 191 plants, `stall` was missed on seed 8068. That run's first replay lasted into the storm, where the stall limit does not apply, so the run says nothing of stalls. It reported 0.23 s.

The round at 776fc70 was a full wave on the launcher's build, with seeds from 9101. A fifth model ran it with the check unchanged, except that a killed server's lock file was removed after a power loss.
Of its 98 clean replays, 94 were `consistent` and 4 with a risk `inconclusive`. The 16 runs replayed 25 risks. Two runs of 200 s, which are not in the table, replayed the other two and broke no rule, with 4 of their
8 clean replays `inconclusive`. No capture without a risk had an undecidable request, and none of the 3,508 mismatches planted in `sql` was hidden as undecidable. The round had a quarter fewer commits than the one
before, 41% fewer replayed requests and half the planted mismatches. The cause is not known: the machines' speed varies, and the check measures none.

- **The case `in_the_way` failed on PostgreSQL**, with seed 9145, and was not run again. `capture delete` exited 0 where it expects 3, so the next command found no capture. The case does not hold the replay open. The two refusals
  before it took 9 s of the replay's 12, and `delete` was started 1.0 s before `replay` exited. The run's last record is 0.18 s older than the first deletion, and its verdict was `consistent`. So this wave says nothing of
  that refusal or of `--no-restore`'s on PostgreSQL. On the store both held, with 0.3 s to spare. The case should pause the replay first.
  c90999a slows the replay to `--speed 0.1` instead. [A review](changed-checks.md#the-review-of-in_the_way-at-c90999a) agrees that the case was at fault, but finds that the slowed replay outlasts the check's
  patience of 60 s. With the review's patience of 300 s, its author ran it once on each back end, on PostgreSQL with seed 9145. Every refusal held.
- With seed 9143 every capture but the first had a gap, each with a cause, so no bug was planted. `check plant` broke off there. Tried one by one, 14 plants were caught, and five found nothing to spoil.
- Ten cases were added for new promises, and run apart from the wave. All held. On 86825e6's classes, all nine statements changed the test server, and the replaced gateway's capture had 38 session IDs for 41 sessions.

| Staged jobs | 8a2c0d8 | 2947e1e | 86825e6 | 776fc70 |
|---|---|---|---|---|
| Captures with jumps at chosen places | 42 of 42 held | 42 of 42 | 42 of 42 | 42 of 42 |
| Replays of two rows with one key | 33 of 36 had false mismatches | none of 64 | none of 64 | none of 64 |
| Runs that were killed at their start | 3 of 29 on PostgreSQL could not be resumed | all 51 resumed, on both back ends | all 55 resumed | all 45 resumed |
| Replays with the clock set back in lock waits | 3 of 3 hung | 3 of 3 ended rightly, the slowest in 8 s | 3 of 3, the slowest in 9 s | 3 of 3, the slowest in 9 s |
| A test server that stands still past a client's timeout | not yet staged | 10 false mismatches in 61 reads | `consistent`, with a stall of 0.8 s | the same |
| All other cases | held | held | held | held, but for `in_the_way` |

Between the first two of these waves, the job `cases` on f3f4a29 made findings 14 and 16, and two `sql` runs of 300 s on 3cb2c5a made finding 15.

A script, which is now the job `jumps`, also put jumps at about 30 chosen places in PostgreSQL captures. It made finding 7 and proved finding 8. At a96d4ec, 162bc8a and 5bb70f4 each such capture was complete and `consistent`, or had a gap after a jump back.

| | Found | Cause | Outcome |
|---|---|---|---|
| 1 | After the PostgreSQL test server's clock is set back, `replay --no-restore` uses an older database than the last restore's. | The newest was chosen by the time in its name. | Fixed in e98888a. |
| 2 | A forward jump of production's clock becomes idle time in a paced replay. With 60 s, a window of 9 s took 69 s. | The pace followed the server's wall clock. | Fixed in e98888a. Jumps of under 2 s stay, as documented. |
| 3 | An unpacked release that is moved after its first run fails with an internal error. | Classes from the class cache keep the old jar's path. | Fixed in e98888a. |
| 4 | `replay` of a capture that has lost a block is `consistent` if a plan exists, where the docs said `refused`. The verdict is right. | The plan holds the requests, so no block is read. | The docs are corrected. |
| 5 | A keyed `UPDATE … RETURNING products::text` that raced tainted 83% of a capture. This breaks no promise. | The reference to the whole row | Fixed by a6318e5. It is now one of the risks. |
| 6 | A forward jump under load makes a gap, which says that the clock was set back. It cost 5 captures in the storms, and 3 of 3 under pgbench. | A probe from before the jump was held against another session's from after it. | Fixed in 5df0a05. |
| 7 | With one gateway idle across two forward jumps, the second is still idle time. | Its report of both was dropped, for overlapping another gateway's of the first. | Fixed in 3581941. |
| 8 | **A clock set back between the last request and `stop` trims the capture silently.** One was complete with 116 of 187 reads, and replayed as `consistent`. If writes were cut off, the gap blamed a write past the gateways. | The window ended at the stop's reading, and only a later probe noticed a jump back. | Fixed in 779888a. |
| 9 | **`runs`, `runs delete` and every `replay` are refused for good**, with "no good copy is left of info". | A killed `replay` had left a new run's `info` on one recorder, while one was down and one full. A byte of it flipped, and the peers had learnt its name. | Fixed in 162bc8a. |
| 10 | With the test server's clock behind its newest database, a killed `restore` makes each later one of that capture fail, until the clock catches up. | Each picks the name of the unfinished database. | Fixed in 162bc8a. |
| 11 | On PostgreSQL, a `replay` that is killed before its first request cannot be resumed. It ends as `inconclusive`, and blames a lost gateway. | The first checkpoint is saved before every gateway has joined. | Fixed in a30a19a. |
| 12 | A forward jump during `capture stop` makes a gap, which says that the clock was set back. It cost 4 captures in the storms, each with a gateway paused. | Since a96d4ec the gateways were asked after the stop's snapshot, and answered with a jump that came in between. | Fixed in 5bb70f4. |
| 13 | **A paced PostgreSQL replay hung on a row lock**, from the moment that the test server's clock was set back by a day. It was ended after 140 s without progress. This was seen once, with seed 5203. | PostgreSQL times `lock_timeout` by its wall clock. Staging showed the same hang in a wait that a regression makes. | Fixed in f3f4a29. |
| 14 | **After one matching replay, a write that saw a key twice gave `regressions` under another plan.** | The first fix for [two rows with one key](postgres-races.md#two-rows-with-one-key) treated it as a race, which a matching replay settles. | Fixed in 517d95b. |
| 15 | A planted bug gave 48 mismatches and 1,696 undecidable reads in two captures with no risk. Before, none was undecidable. This broke no rule, and showed only in the counts. | Keys from sequences and plain writes counted as doubled keys, which nothing settles. | Fixed in c184dca. At 2947e1e none of 7,246 was undecidable. |
| 16 | With a forward jump every 20 ms, `replay` failed to log in to PostgreSQL: once before its run, and once for the final state, which made it `inconclusive`. | Java's default socket times its connect by the wall clock. | [Fixed](clock-jump-fails-a-login.md). |
| 17 | **A clean PostgreSQL replay gives `regressions` if a client's own `statement_timeout` strikes only in the replay.** With a limit of 3 ms, 2 of 4 replays had 123 and 32 mismatches, most of them after the write that was lost. Seeds 7007 and 7010. | The captured timeout is in force, and only a stalled gateway or a jump of the clock excuses it. The case `slow-moment` stages it. | Fixed in 86825e6. There `slow-moment` and all 6 replays of the risk `timeout`, from 3 captures, were `consistent`. |

Findings 8 and 10 broke no rule. They came from reading the causes of gaps and the errors of commands that were run again. Finding 8 now has a rule and a scene.
A command may still fail for five minutes before the check objects.

Three fixes were also staged on real processes, by scripts outside the repository.

| Finding | Staged | Before the fix | After it |
|---|---|---|---|
| 9 | A byte of a run's `info` flips on all three recorders. | `runs`, `runs delete` and `replay` exit 3. | They exit 0, on the store and on PostgreSQL, and a warning names the run. So too if only one recorder has the run. |
| 10 | The newest database is dated 2099, and unmarked ones have the next two names. | `restore` and `replay` exit 4. | `restore` takes the third name, and the replay is `consistent`. |
| 12 | Under load, a gateway is paused for 5 s across `stop`, and the clock jumps by 45 s halfway. | A gap, 3 times of 3 | Complete and `consistent`, 3 times of 3 |

The job `jumps` stages finding 12. The check meets the other two only by chance.

### Review of the changes to the check

Three changes were made between rounds by the model that ran them. Another read them afterwards.

| Commit | At least as strict? | Why |
|---|---|---|
| d1acd64 | Yes | It changes no rule. It lets SIGINT reach the commands, without which the Ctrl-C scene tested nothing. |
| 08de1e2 | Yes | It adds tables, four risks and a second replay, which every rule for a clean replay judges. That replay may still be `inconclusive`, so nothing demands that races get settled. It also takes time, so a run gets through fewer risks. |
| 489841c | Yes | A gap after a set-back must now name the clock, and two scenes and a plant are new. Any cycle still fails, and only the promise that is blamed can differ. |

One leniency is older than these. A real set-back anywhere between `start` and `stop` excuses any gap that names the clock, so it would hide finding 12 in that capture.

### Mistakes of the check

Each false alarm was traced to its cause. After the first two the same record was judged again, and after the next two a new seed was run.

| Alarm | Cause |
|---|---|
| 3,361 commits lacked their rows | They had an `amend` of the whole table, which covers them. |
| 722 requests were out of place, and so 102 seemed early | An autocommit write that deadlocks is one request, and the check expected two. |
| A lost agent stalled a replay for 12 s | The scene had paused that replay for 12 s. The stall limit is for the job `lists` alone. |
| `replay` did not refuse a lost block | The docs say that damage is found when a blob is read. The scene now also loses a part of the base, which a replay must read and refuse. The docs' wider wording is finding 4. |
| Ctrl-C did not stop a replay, in both `scenes` at e98888a | The check ran in a script's background, and its commands inherited an ignored SIGINT. It now restores the signal. No rule changed, and the same seeds were run again. Only those runs are counted. |

The graph's rule and the staged jobs had five mistakes of their own. [Another model's review](changed-checks.md#the-review-of-8a2c0d8-to-86825e6) found the fourth correction looser, and the others as strict.

| Alarm | Cause | Correction |
|---|---|---|
| 13 snapshots had no path to a commit that they missed | On PostgreSQL an auxiliary step takes the snapshot of a write that may wait. | Both orders are held to that step. |
| 46 had none from a commit that they saw | That correction also took a session's connection for such a step. | Only an auxiliary read counts. The same record then held. |
| An import's graph was empty, like the original's | The clients shared no row. | Each reads another's. |
| A replay past a client's timeout had no verdict | The command had failed before its run, by finding 16. | The case gives such a command again, up to five times, as the storm does. Its rule is the same. |
| At 8a2c0d8, the three runs on several machines broke off | The power loss emptied a `cluster.toml` that the check had not synced. | It syncs its copy. The same seeds were run again, and only those runs are counted. |

One plant was missed at first: an `--unordered` run of one second ended between two looks at the test database. The reader now also looks after each leap
in the number of rows. `TRUNCATE` during `capture start` made it fail, as documented, so the risks now wait for the start.

Another counted as missed at a6318e5. The judge failed the old value that was planted, but blamed a capture's base, through which the cycle happened to pass.
It now blames a base only if the clients' history alone has no cycle. The same records fail as before.

The check's first two runs spoilt no disk, because it looked for `1` where the metric says `1.0`. Only the printed count of faults showed that. The stall
limit at first applied to any replay with only agents' faults. It never failed, but a resumed run reports its earlier parts' stalls, so it now
applies only to the scene that is made for it.

## Reading the store

The log, the elections, the checkpoints and the files were read against Raft and POSIX. No hole was found in the elections within the stated limits.

| Finding | Outcome |
|---|---|
| A kill between making a file and syncing its folder left a name that no later process synced. | Fixed in be07586. |
| After a failed sync, a restarted node read the lost pages from the cache, and confirmed them. | Fixed in be07586. |
| A stray file among the log's segments stopped the node from starting. | Fixed in be07586. |

Three things are safe only for reasons that stand elsewhere in the code:

- A follower drops its log before an origin without a sync. The leader drops its own only once the images are on two disks.
- A restarted voter forgets its promise to the leader. It is untrusted until it hears from a leader again, so its vote elects nobody without the old leader's.
- A trial commit is told that it lost before that is synced. Its winner is confirmed, and it writes nothing if it is repeated.

The reading missed a wrong answer, and so did every run here. A ticket's snapshot is answered before its sync, which is safe while the commits
that must follow it are behind it in the log, or wait for it again in the next attempt. A saved mark past a join node broke the second half. The
simulation found it, at seed 4023612, and 9d71736 fixed it. Real runs, with their few elections, are no match for its sweeps.

## Defaults

Every warning, caveat and option in the docs and in `--help` was reread at f1a6460.

| Default | Harm | Now |
|---|---|---|
| An empty capture replayed as `consistent`. | A wrong verdict when clients bypass the gateways | Inconclusive |
| `down` during a capture made a gap, without a word. | A lost capture | It stops the capture first. |
| `junit.xml` and `replay`'s output held customers' rows. | A leak to build servers | No values there, except on a terminal |
| A routine with `COPY … TO PROGRAM` ran again in a replay, with no caveat. | Production's side effects, twice | Not run, and named |
| A server beyond loopback was not verified. | A leak of passwords and rows | `verify-full` |

Each new default was tried at b6f3bb0. One harm remains. A new build's `down` cannot stop an old build's capture. It warns, and stops the nodes anyway.

## The release

f1a6460 made recorded, generated and imported captures, plans, finished runs and a half-finished one, on the store and on PostgreSQL. The new
build then took over the same folders. Exports, graphs, mismatches and the store's rows had to be the same, the half-finished run had to resume,
and the released README's commands and the three demos had to give their exit codes. All 97 steps passed at 595e0c0, 1126682 and b6f3bb0. At 669ae69
one `demo` exited 2 with a port in use: it picks ports from 20,000 on, and that machine gave the same range to outgoing connections.

The new advice to drain the gateways before an upgrade in mid-capture gave a gap on PostgreSQL. The docs now say to stop such a capture with the old build.

## Doing production no harm

A model that wrote none of the product added three staged jobs for the promises made since 69c59b6. Their clients record each statement with its times and its answer.

| Promise | Job | How it is judged |
|---|---|---|
| Nothing that is paused fills a store node's heap | `memory` | 420 rows of 100 kB, on heaps of 1 GiB. 12,000 updates pass a paused `capture start`, an idle transaction or an election, or are replayed with two pauses of 40 s. No node's process may change unless the case killed it. The start must say that it gave way, and the transaction must get 72000. |
| No confirmed commit is lost meanwhile | `memory` | Each row has one writer, so each answer and the last value must be the one before plus one. Without a node's fault, no update may fail. |
| A sequencer that the gateways cannot reach gives way | `memory` | It is killed, paused, or cut off from the gateways alone. Another must lead, with no 10 s without a commit. |
| A start, stop or abort fails no client, and holds none for over a second | `locks` | Clients read, write and send 11 kinds of DDL, while the command is paused, killed or aborted. Direct clients send the same to another database, and only their wait at that moment is taken off. No session of the command may be left, and the capture must replay with no mismatch. |
| A PostgreSQL run that stopped at its two minutes resumes | `outages` | The run has open transactions. It must stop by itself, and `--resume` must end as `consistent` with production's rows. |

On 69c59b6 the first `locks` case held a client for 97 s, until the command was ended. The first `memory` case ran two production nodes out of heap. `check plant` caught all 14 wrong facts that it was tried with, which left out the rule for a replaced sequencer.

All runs were on 8 cores of one machine that others kept busy. PostgreSQL ran from 15 to 18.

| Commit | Job | Counts | Broken |
|---|---|---|---|
| 5742caf | `lists`, on both | 100 kills, 149 pauses, 19 spoilt disks, 73,848 confirmed commits, 72,368 requests matched, 3 gaps, 3 clean replays | none |
| 5742caf, 3c84fd1 | `outages` | A paused gateway, paused agents and parted gateways each stopped the run, which then resumed. | finding 19 |
| 3c84fd1 | `sql` | 27 kills, 52 pauses, 3 clean replays, 435 mismatches beside a bug | none |
| 3c84fd1 | `memory` | 7 cases and 108,872 updates, none of which failed. No node died. A cut-off sequencer held clients for 3.8 s. | none |
| 3c84fd1 | `locks` | 8 captures, 14 pauses and 11 kills, 24,637 statements, 653 of them DDL. None failed, and the longest took 0.50 s. | finding 20 |
| c06e6bb | `outages` | A frozen test server stopped the run after 123 s, which then resumed. | none |
| c06e6bb | `scenes`, on PostgreSQL | 48,733 confirmed commits, 75,747 requests matched | none |
| c06e6bb | `cases`, on both | 49 cases, and 42 killed runs that all resumed | one mistake of the check |
| 8038d63 | `lists`, on both | 88 kills, 118 pauses, 8 spoilt disks, 53,684 confirmed commits, 60,332 requests matched, 2 gaps, 2 clean replays | none |
| 8038d63 | `memory` | 3 of the cases, with 37,407 updates | none |
| 8038d63 | `locks` | 8 cases, 16 pauses and 11 kills, 31,814 statements, 872 of them DDL. None failed, and the longest took 0.53 s, against 0.20 s directly. | one mistake of the check |
| d31ea7b | `locks` | 4 cases, 10 pauses and 6 kills, 11,812 statements. None failed, and the longest took 0.50 s. | none |

| | Found | Cause | Outcome |
|---|---|---|---|
| 18 | A run that met a lock wait blamed a stranger for its own session's lock. This broke no rule. | The holder's gateway was paused, and silence counted as "not mine". | Fixed in 88f765d. Not staged again. |
| 19 | A run waited for a frozen test server for all of 200 s, where it should stop after two minutes. | Only a server that gave errors counted as out of reach. | Fixed by c06e6bb. |
| 20 | **A client's `CREATE INDEX CONCURRENTLY` that was under way at the stop made a false gap**, on 69c59b6 too. | Its inner commits came before the last snapshot, and its end after. | Fixed in 0311676. A script that stages it fails before that commit, and passes at d31ea7b. |
| 21 | Beside DDL every 10 ms, a start at d31ea7b failed with "relation does not exist" and did not try again. | By the code, a start read contended tables under their names from an earlier snapshot. | [Fixed](postgres-giving-way.md#failures-beside-constant-ddl). |
| 22 | An aborted start or stop says only that its connection was terminated. A paused start may blame a healthy gateway for not answering. | The first is the server's own message. The second is probably a call that timed out in the pause. | Fixed. A failed command looks whether its capture is gone, and a start tries again if a late gateway answers a second call. |

The check made these mistakes. Each was traced before the case ran again, and the runs that were broken off for them are not counted.

| Alarm | Cause | Correction |
|---|---|---|
| A paused start on the store did not give way, twice | The pause came after the copy. | It now comes at the first read of the base. |
| Parted gateways did not stop a run | On one machine they use Unix sockets, which the firewall does not see. | The jobs set `poll_micros = 0`. |
| Two stopped runs did not say `--resume` | The JSON has no such words, and none are promised. | The rule asks for exit 4, no mismatch and an unknown final state. |
| An abort exited 2 | The capture was gone already. | That is allowed after a killed abort, if no capture is left. |
| A paused start exited 4 | A paused command may fail. | It is run once more. |
| `replaced_gateway` got 40001 | Its two clients wrote one row. | They write different rows. The case then held at 8038d63. |

One alarm stands. Beside DDL every 0.4 s, one of about 20 starts gave up after 13 tries in 64 s. No client was harmed, and the manual allows it.
The job `locks` was changed to pause the DDL and start again (89d0179). A second reader undid that, since it made the check looser, so the job can still fail this way.

Not covered:

- several machines, power losses, full disks and jumps of the clock, and so the job `jumps`. `set_back_in_a_wait` held without its jump;
- cut links under the storm, and between a production gateway and PostgreSQL;
- `scenes` on the store, and a paused `capture stop` there;
- a start's pause at 6,000 sessions, and the cost of recording, which `bench/postgres` measures;
- clients with a short `lock_timeout` or `NOWAIT`, and a gateway that is itself paused beside DDL;
- cancels, disconnects and production's log, which only the project's own tests check.

## Replay in the sequencer, asynchronous commits and slices

The store's replay moved into the test sequencer, behind a row cache, and gained `--async-commit`, `--slices` and `--from`. Gateways gained caches, and
elections became faster. `lists` reaches the caches and the elections as it is, but gets through only two clean replays in a run. So a model that wrote
none of the product added the job `modes`. It replays one capture again and again on two test stores, in the storm, and tries to strike a sequencer in each run. It did in 15 of 21.

| Promise | How it is judged |
|---|---|
| A gateway's cache is exact | By the rule for snapshot isolation, over clients of two gateways. |
| The loops' cache is exact, and a crash under `--async-commit` leaves the verdict the same | Clean runs are `consistent`, and a whole run ends with each captured tag once. `lost-write` has the same first causes in each whole run. |
| Slices judge every request once | A sliced run counts the capture's requests, and lists no mismatch twice. |
| A slice keeps a replay's promises | Until the first planted bug, each state of either test store is a prefix of production's lists. A whole run shows which receipts `lost-write` loses. A read of one must be reported if its insert began in the same slice, and no read of another may be. Paths are judged as in `lists`. |
| A stretch runs the transactions that begin in it | It starts at the first request of the named transaction. Its count fits the clients' record, it reports nothing outside, and it leaves each write up to its end once. |
| A killed sliced run resumes | The command is killed in the storm, and the same rules hold. |

All runs were on 39e3e29, on 6 cores of a busy machine, which the first four shared in pairs. Each seed was run once, and none broke a promise.

| Job, seed | Kills, pauses, spoilt disks | Confirmed commits | Values read | Clean replays | Planted runs, and their mismatches |
|---|---|---|---|---|---|
| `lists`, 1 | 85, 77, 24 | 33,309 | 173,177 | 2 whole | 1, 3,660 |
| `lists`, 2 | 89, 94, 13 | 21,109 | 113,711 | 1 whole, asynchronous | none |
| `modes`, 3 | 85, 90, 33 | 7,300 | 41,049 | 2 whole, 2 sliced, 1 stretch; 3 of them asynchronous | 4, 12,540 |
| `modes`, 4 | 103, 82, 9 | 7,155 | 39,662 | 1 of each; 2 of them asynchronous | 3, 9,358 |
| `modes`, 5, for 200 s | 41, 24, 10 | 5,828 | 33,848 | 1 of each; 2 of them asynchronous | 3, 4,784 |

`check plant` caught all 19 on seed 1, and all 5 on seed 3. Only seed 1 judged a lost agent's stall: 1.63 s, while the second cluster was starting on its cores.
The cores were so short that a node took up to 11 s to start, and replays stalled for up to 86 s. The two stalls that were traced, of 28 and 86 s, began with two
or three voters down. In the longer one all recorders then restarted.

The plant that adds mismatches beyond a stretch was missed at first. They were the capture's last requests, which overlap the stop and are tied to no client.
The rule now also goes by the export's sessions, and the same plant is caught. Seed 3's strikes came at a drawn time, which could be before the first request. They now wait for a drawn share of the requests.

Not covered:

- the order of requests in `modes`, since a reader cannot tell a cut's restore from a replay. `lists` checks it for whole runs;
- a sliced run's final rows, which only its own verdict vouches for, a stranger's write beside slices, and a test database that stays lost;
- first causes of sliced runs, since no run got to a second one with a bug. Whole runs were compared once, on seed 3;
- how fast a failover is, a cache that is full, and rows of over 8 KiB;
- power losses, partitions and several machines. A kill loses only the asynchronous commits that had not left the sequencer's process.

## The rounds from 776fc70 to 39e3e29

These figures are from a wave on commit 776fc70. It ran with seeds from 9101, on virtual machines of 3 to 8 AMD EPYC cores. No answer was wrong. One staged case failed, as the table says.

| | |
|---|---|
| Runs | 16 of `lists`, `sql` and `scenes`: 4 on the store, and 12 from PostgreSQL 15 or 18 to 18. Three used five or six machines, and the others one. |
| Faults | 949 kills, 1,564 pauses, 182 old, empty or damaged disks, 664 jumps of a clock and 106 full disks. Six runs had a power loss and slow disks, and three of those had partitions. |
| Production | 431,033 confirmed commits in `lists` and `scenes`, and none lost |
| Captures | 71 complete. In `lists` and `scenes`, 894,388 requests were matched to what clients sent. 25 gaps, each from a fault that may cause one. |
| Clean replays | 98, of 1,473,707 requests, with no mismatch. 4 were inconclusive, for undecidable requests. |
| Lost test gateways | 2 more PostgreSQL replays ended as inconclusive after one. |
| Planted bugs | 4,992 expected mismatches, each reported once and with a path |
| A lost agent's longest stall | 0.35 s, in 6 replays |
| `jumps` | All 42 captures held. |
| `cases` | 51 of 52 held, on the two back ends. Ten of them ran apart from the wave. All 45 runs that were killed at their start were resumed. The case that failed expects `capture delete` to be refused during a replay, but the replay had ended before the capture was deleted. With a slower replay it held on both back ends, in one run each. |
| `check plant` | All 186 caught, and all 24 of the wave's `cases` and `jumps`. Five more found nothing to spoil, in a run with only one complete capture. |

Later runs, on commits from 5742caf to d31ea7b, used 8 cores of one busy machine. They had no power loss, full disk or jump of the clock.

| Job | Result |
|---|---|
| `lists`, on both back ends | 188 kills, 267 pauses and 27 spoilt disks. None of 127,532 confirmed commits was lost, and 5 clean replays had no mismatch. |
| `memory` | 10 cases with 146,279 updates, in which no promise was broken. A sequencer that was cut off held clients for 3.8 s. |
| `locks` | 68,263 statements beside paused and killed commands. None failed, and the longest took 0.53 s. |
| `outages` | Each of the four outages stopped its run, which then resumed. |

They found two faults that are fixed: a run did not stop for a frozen test server, and an index build that outlasted a capture made a false gap.

On commit 39e3e29, the store ran `lists` twice and `modes` three times, on 6 cores of one busy machine. No promise was broken.

| | |
|---|---|
| Faults | 403 kills, 367 pauses and 89 spoilt disks. No power loss or partition. |
| Production | 74,701 confirmed commits, and none lost |
| Clean replays | 14, all `consistent`: 7 whole, 4 sliced and 3 stretches. 8 of them had `--async-commit`. |
| Planted bugs | 11 runs with 30,342 mismatches, each reported once and with a path |

## Power loss under slices and asynchronous commits

The store's row cache, replay loops and commit decision were rewritten, and a sequencer could now hand its place over. No run of `modes` had met a power loss.
A model that wrote none of the product ran the check again. [The guarantees](../docs/reference/guarantees.md#from-outside) have the counted round, on 25eefce.

It first read the judge for trust in the product. Lost commits, isolation, order, final rows and the reads that must mismatch come from what clients and a reader saw.
The export and the graph are the product's, and are held to the clients' record. Two things rest on the product's word: a sliced run's final rows, and which mismatches a
planted run has beyond the reads of insert-only rows.

Four virtual machines of 4 cores ran two clusters at once. One had the gateways and the clients. Each of the others had one voter of every store, a recorder and an agent.
Those three lost their power one at a time and all together, twice on disks slowed to 150 operations a second, and once while another was cut off. In the counted round, clients of `lists`
were committing at six of the seven losses, and one capture was recorded across a loss. The script for this layout is not in the repository.

| Commit | Runs | Confirmed commits, none lost | Result |
|---|---|---|---|
| 0362eed | `modes`, with 6 power losses and 3 partitions | 10,352 | All kept. 5 of 5 plants were caught. |
| 0362eed | `lists` beside it | Not judged | **It ran out of its 300 s of patience.** Its first replay ended as `consistent`, just too late, after a longest stall of 74 s. Recorders or test voters were failing nearly all that time. |
| 0362eed | PostgreSQL `lists`, with 3 power losses of recorders and agents, and 2 partitions | 73,075 | One false alarm, below. All else was kept, and 18 of 18 plants were caught. |
| 0362eed | A control beside it, whose voters and recorders never sync | | Broken, as it should be. The capture was gone, and the voters stopped themselves, since a gateway had seen later commits. |
| 6264619 | `lists` and `modes`, with 6 power losses and 2 partitions | 26,784 | All kept |
| 7bfcc7d | `modes` for 200 s, on one machine | 5,417 | All kept |
| 25eefce | `lists` (seed 405) and `modes` (405) on the four machines, and PostgreSQL `lists` (409) on one | 101,295 | All kept. `modes` caught 5 of 5 plants, and the store's `lists` 17 of 19. |

A first try with three clusters at once overloaded the clients' machine, and was stopped in its first capture. After the run that lost its patience, the runs on four machines were made lighter, so that replays
end: a node fails every 5 s, where it was 2, a disk fills less often, a capture has 24 clients and three plans, and the staged gap comes later than these runs got. No rule or limit changed.
So the two plants that need a gap had nothing to spoil, and the plant of a later value was let pick a read 9 commits behind, where it takes 16.

| Mistake of the check | Cause | Correction |
|---|---|---|
| 13 snapshots had no path from a commit that they saw | A session's prepared statements are auxiliary reads, and were taken for the step that takes the snapshot. The transaction's first statement had the edges in the two cases that were traced. | Only a step that names rows counts. The same record then held, and dropped edges are still caught. Nobody else has read this. |
| `check plant` crashed | It planted a stall in a replay that had been killed. | It leaves that plant out there. It still crashes on a record in which another plant finds nothing to spoil. |

Not covered:

- PostgreSQL's slices, row changes, mending and control server, and the jobs `sql`, `scenes` and the staged ones;
- a power loss of a gateway or of PostgreSQL, and on 25eefce any power loss in a PostgreSQL cluster;
- a torn block, since these machines write 4 KiB whole. A sync that is only a little late may pass too: the control had none at all;
- large rows, checkpoints and a hand-over, none of which was staged;
- commits after 25eefce, among them a change to elections after a hand-over (7590299).

## Salvaging, joining, clones and resuming

A model that wrote none of the product added the job `gaps`, and ran the check on five shared cores, two or three jobs at once. Each of its reads has a number, and
logs its value on the test server. So a salvaged capture is held to its clients: each read outside the times that `missing` names must run once, with the value that its
client got, and with row changes each commit must arrive. On the store an export shows the numbers, and only Reprise compares the values.

The jobs marked * belong to a second model-written check, which is not in this repository. Faults count kills, pauses, cuts, drains and spoilt disks.

| Build | Job, and seed | Faults | Confirmed commits, none lost | Result |
|---|---|---|---|---|
| c0bef3a1 | PostgreSQL `states`, 1 | 24 | | Kept, also with a killed sliced command |
| | PostgreSQL's protocols*, 101 | 66 | 13,195 | Kept, with 76,605 answers compared message by message |
| | Gateways that come and go*, on each back end, 101 | 37 | 32,224 | Kept |
| | Short faults of the slot*, 101 | 40 | 62,715 | One false alarm |
| Before d21cc731 | PostgreSQL `gaps`, 1 and 2 | 79 | | Findings 1 and 2 |
| | Store `gaps`, 1 | 24 | 13,956 | Findings 3 and 4 |
| | Long faults of the slot, and a flooded sender*, 102 | 25 | 54,392 | Kept. Another gateway read on within 7.8 s. |
| | Store `lists`, 11 | 73 | 16,114 | Kept |
| | `sql` with row changes, 17 | 64 | | Finding 5 |
| 5eee8863 | `gaps` on each back end, 3: kills, an overflow, an adopted clone, and on the store an added gateway | 41 | 17,468 | Kept. All 8 plants were caught. |
| | Store `modes`, 15 | 64 | 6,090 | Kept |
| | PostgreSQL `lists` with row changes, 13 | 65 | 25,631 | One false alarm |
| f4842db8 | PostgreSQL `lists`, 23 | 61 | 29,814 | Kept |
| | `states` on a clone, 31 | 10 | | Kept in 10 of its 12 replays. It was stopped before the others ended. |
| 1f4312f2 | `sql` with row changes, 17 | 65 | | Kept |
| e18137be | PostgreSQL's protocols*, 42 | 70 | | Kept |
| | PostgreSQL `gaps`, 36, stopped after an overflow and a cut | | | Finding 6 |

| Finding | Outcome |
|---|---|
| 1. A gap began too late. In 5 of 6 captures with a killed gateway, the salvage lacked up to 7 transactions that were answered before its `from`. | Fixed |
| 2. A gateway whose peer died while it joined served unrecorded from then on, and its gap covered the whole capture. | It now joins again. The race was met once, and is not staged. A silent peer prevented a join, and now only delays it. |
| 3. The store's salvage lacked a read that was answered 4 ms before its `from`. | Fixed |
| 4. A killed `capture salvage` left a capture that was `recording`, and could not be run again. | Fixed. The job now aims its kill there. |
| 5. A false regression, with no fault. A `COPY` into partitions got other serial keys if another session drew meanwhile. Row changes list its rows by partition, and not in the order of the draws. | Fixed, with the case `row-changes/copy-into-partitions-draws-keys` |
| 6. An overflow's gap on PostgreSQL begins too late as well. In 2 of 3 such captures, the salvage lacked the reads of one or two transactions that were answered up to 12 ms before its `from`. Their commits were applied, and the verdicts were right. | Fixed later, with the case `capture/gap-covers-the-transactions-that-it-cuts` |

Nobody else has read these corrections.

| Mistake of the check | Correction |
|---|---|
| It wanted a killed gateway's slot gone within 2 s, which is no longer promised. | It demands that row changes are kept and that another gateway reads on, and that the slots go within 48 s if none can. The job of short faults was not run again. |
| It took a report's `EXPLAIN` for a second execution. | One without `ANALYZE` does not count. |
| A planted difference was undecidable, in a read that the capture doubts. A calm replay gave the same. | The report must list each as a mismatch or as undecidable. |
| It did not adopt its clone, and later read the template in place of the copy. | It does both. |

Not covered: power loss, full disks, jumps of the clock, several machines, the control server, and a failover.

## Twelve jobs on the code of d1bec2d2

They ran once, after the last change to the code, the first three beside a full test run.

| Job | Faults | Result |
|---|---|---|
| The store's `lists` | 71 | Kept |
| PostgreSQL's protocols | 71 | Kept |
| PostgreSQL `gaps`, four kinds of kill | 26 | **Failed.** One salvage of `kill_first` was `inconclusive`, with no mismatch and an equal final state. |
| PostgreSQL `gaps`: overflows, unrecordable sessions, a crash and a cut | 16 | **Failed,** as in finding 6. An overflow's salvage lacked three reads outside its `missing`. |
| Eight more: lists, SQL, modes, gaps and states | 283 | Kept |

That undecidable request was an `UPDATE` that got 40001 in production, and a lock timeout in the replay. [A likely cause](waiter-behind-a-failing-waiter.md) has since been fixed.

## Nineteen jobs on f5a5865d

Each ran once, after the last change to the code. The same twelve ran side by side on an otherwise idle machine, with the same seeds. **All twelve were kept, under 467 faults.**
Seven more then ran beside other work, with a limit of 700 s that was too short for four of them.

| Job | Result |
|---|---|
| Store `memory`, and PostgreSQL `locks` | Kept, with 13 and 32 faults |
| `cases` on PostgreSQL and on the store, and `outages` | Cut short. The 22, 9 and 3 cases that had ended were kept. |
| PostgreSQL `scenes` | **Failed** on two promises |
| Store `scenes` | Cut short. It had **failed** on the first of them. |

Both look like mistakes of the check. That is the reading of one of the product's authors. Nobody else has checked it, and the check is unchanged, so `scenes` still fails.

| Broken promise | What the record shows |
|---|---|
| A lost agent stalls others for under 2 s: 14.7 s were seen on PostgreSQL | The scene kills that agent between its own `pause` and `resume`, which were 15 s apart. The run reported 0.2 s, and was `consistent`. |
| A lost part is refused: `restore` succeeded with a part of the base lost | An earlier restore had left a template, which needs no base. The next `replay` was refused, and named the lost block in place of that part. |

`jumps` did not run, since it sets the machine's clock.

## Followed captures

A model that wrote none of the product added the job `follow`. It ran on four shared cores, with PostgreSQL 15 on both sides, about 550 requests a second and segments of 0.5 to 2 s.
The first three cases ran on 3ed398c0, and the others on 92b91e46. All but `kills` ran without the optimising compiler. Each counted case ran once, and none broke a promise.

| Case | Faults | Requests | The follower, and the plain replay after it |
|---|---|---|---|
| `kills` | Planners, agents, the follower and five stops are killed. A recorder loses its disk, the sender and the guard are ended, and the schema changes five times. | 109,100 | The same 1,900 mismatches of a planted setting |
| `withdrawal` | A table gets a parent, both gateways are drained, and test gateways and two recorders are killed. The stop has no planner. | 75,967 | The same 3,749 |
| `rows` | The follower is interrupted, and is dead at the stop. A `TRUNCATE` bypasses the gateways. | 19,207 | `regressions`, from a planted trigger that only final rows show |
| `early` | A recorder loses its disk. | 39,804 | The same, with no early verdict |
| `pauses` | Each role, the follower and the stop are paused. | 65,716 | `consistent` |
| `scans` | The stop is killed in its late scan. | 15,820 | `consistent` |
| `gap` | The sealing gateway is killed. | 30,050 salvaged | `refused`, and the salvage `consistent` |
| `deadline` | `--for 30s`, and the test gateways are killed. The planner's kill came too late to meet its stop. | 14,650 | `consistent`, after the follower had started over |

`check plant` caught all nine of the job's plants, in each of three records. Nobody else has read these corrections.

| Mistake of the check | Correction |
|---|---|
| It took three reads for doubled. The replay had tried each under a savepoint and rolled it back, also in the plain replay. | A read that the server's log shows undone in that way may run again. |
| The first trigger of `rows` spoilt nothing, and bypassing writes to its table made both runs `inconclusive`. | It is aimed later, nothing bypasses to that table, and the judge demands a spoilt row. The case ran again. |
| It asked a refused capture for its graph, which cut the first `gap` short. | It does not. The case ran again. |

A variant of `scans` by hand found one fault. If a table with no replica identity was updated, that killed stop loses its last rows for good. The follower is `inconclusive` and says to replay again,
but that replay is `consistent`, and names the table as not compared. With a trigger planted on the table it is `inconclusive`.

Live and later plans are compared by their edges, since no command that was used prints the live one's digest.
Not covered: the store's follower, long transactions, `--speed`, a gateway that is added, a lost slot, the loss of the test server, power loss, cut links, full disks and jumps of the clock.

## Replicas, freed streams and slices

The judge of `follow` forgave too much: one undone try excused every repeat of that read, in any database. It now keeps each server process's savepoints, and marks the runs that were undone.
A read's runs must come from one process, only the last may stay, and at most one may follow a match. Made-up logs show that it fails eleven wrong ones.

A model that wrote none of the product added the job `fleet`. It ran on four cores that other tests overloaded, with PostgreSQL 15, forced passive reads and no optimising compiler.

| Promise | How it is judged |
|---|---|
| An orderer that goes on from a checkpoint gives the same order. | Planners are killed. The follower's graph and mismatches must be a later plan's and replay's. No order is made a second time to compare with. |
| Freeing loses nothing, and a salvage ends at the last seam. | Faults begin once blocks are freed. A salvage must hold all up to its `missing`, which must begin after what the follower had replayed. |
| Passive reads and a replica's reads run on the rows that they saw. | Each value in the test servers' log must be the one that its client got. |
| Slices have the verdict of a whole replay. | The same counts and mismatches, each read in some database, and none twice in one. |

| Case | Commit | Faults | Requests | Result |
|---|---|---|---|---|
| `slices` | 05f8db92 | Planners, agents, a test gateway and the follower are killed. The gateways and the stop are paused, and the replica crashes. | 127,849 | `consistent` in 31 slices, as whole |
| `freed-gap` | 766105a2 | Two recorders, the planners, the sealing gateway and the first salvage are killed. A recorder loses its disk. | 58,619 salvaged | `refused`. The salvage ends 1 s before the gap, and is `consistent`. |
| `freed-slices` | 766105a2 | The gateways are drained, a test gateway is paused and killed, and the follower is paused, and dead at the stop. | 85,596 | The same 4,946 mismatches of a planted setting |
| `replica-gap` | 766105a2 | The replica lags, and its gateway is drained and killed. The stop has no planner, and the salvage is killed. | 42,163 salvaged | `refused`, and the salvage `consistent` |

Each ran once, and no value, commit or verdict was wrong. Two bounds on time were broken, and nothing shows whether the overload alone did that.
Four transactions took 1.0 to 1.3 s, and one follower had not caught up a minute after its start. The case `freed` was broken off before its first fault, since its follower could not keep up beside a second cluster.

The check made two mistakes. Its judge held nine reads with the planted change to their last try, but no try of those can match, so the replay runs each place. Production's value must now be among them.
And it read the last rows through any test gateway, so in two cases from a slice's database. In `replica-gap` those lacked 1,193 commits. The replay's own database, read by hand, had them all.
It now asks the first test database, and has not run since. Nobody else has read these corrections.

`check plant` caught nine of ten plants in the record of `slices`. It missed the lost commit, since a sliced follower's last rows are not read.

Not covered: a passive read with a write behind it in one round trip, a `Bind` that is flushed, the last scan by a planner, a promoted replica, and freeing that a full disk sets off.
