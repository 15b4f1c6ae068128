# Sweeps and a first use before a release

The suite runs a few seeds, and no mutant or real library. Narrower objects and [narrower queues](queues-on-the-path.md) drop edges, and a wrongly dropped edge shows only in some orders.
So a model that had written none of the code ran the long checks, on a busy machine. One seed found what may be a false mismatch. Each result holds for its commit, and code changed after all of them.

## Seeds and cases

| Check | Commit | Result |
|---|---|---|
| Generated workloads with queues, 100,032 to 100,131 | c0bef3a1 | 98 passed, 2 failed |
| Generated workloads, 960 to 1,159 | 6e778174 | 200 passed |
| Generated workloads with queues, 100,132 to 100,171 | 1f4312f2 | 38 passed, 2 failed |
| Simulation, 1 to 10,000 | c0bef3a1 | All passed, with 24,197 runs, in 130 processor minutes |
| Cases that a14b607 got wrong | a114a920 | All 57 passed |

The 298 workloads that passed in the first two rows had 559,915 requests. 496 were undecidable: none in 247 seeds, and 140 in the worst. The planted change gave `regressions` in 290, and `inconclusive` in the others.

Three failed seeds have undecidable requests where the rig allows none. The first two were repeated, and failed again. The rig was left as strict as it was, and nothing was fixed.

| Seed | Request | Cause |
|---|---|---|
| 100,058 | An update of several rows gave 23514 in production, and 55P03 in the replay. | One row broke a check and another was locked, so the order of rows picks the error. |
| 100,090 | A take returned rows that it had skipped in production. | Their holder later disconnected in its transaction. A replay rolls that back where it last answered, which is before the take. |
| 100,132 | Four requests. The first is such a take, at the capture's end. | The same. |
| 100,133 | **A mismatch, in the hostile order only.** `UPDATE … WHERE id = (SELECT … SKIP LOCKED)` changed a row in production, and gave 23514. | A missing edge, found by reading its stamps. [See below](#seed-100133). |

The first three are open, and their seeds still fail. Each cause has an expected failure in `ordering/`.

- `order-of-rows-picks-the-error` stands for 100,058 and [1,208](generated-workloads.md#seed-1208). A restore does not keep the rows' places, and nothing records on which row a statement failed.
- `skipped-holder-leaves-in-its-transaction` stands for 100,090 and 100,132. To date the rollback at the session's Terminate would mend it, and was not built. The server may have ended the session unheard before that,
  and a replay would then wait for a lock, which is worse than a doubt. The rollback would also have to go ahead of the first statement that needs its rows, as `Departures` does for advisory locks.

## Mutants

| Mutants | Commit | Caught |
|---|---|---|
| The simulation's 26 | 6e778174 | 24 by seed 67, and `quorum` only by seed 522. **`slice-read-back` survived 1,000 seeds,** so `tools/break-promises` exited with 1. A seed needs a planted write that is lost just after the cut of a slice with no other difference. `SlicesTest` aims at that and fails with the mutant, so the patch now names that test. |
| `postgres/cascade`, `deleted-value` and `earlier-change` | bf3e4e6d | All, within 32 seeds. Those seeds passed with no mutant on 6e778174, and were not tried on this commit. |
| `postgres/queue-freed-row` | c0bef3a1 | Within 24 seeds |
| `postgres/queue-short-take` | c0bef3a1 | **Not in 24 seeds.** `ObjectsIT` got a test for it, which fails with the mutant. |
| The other 11 on PostgreSQL | 6e778174 | All, by seed 1,010 |

Apart from the second row's, each catching seed passed on the same commit with no mutant. `tools/break-promises` builds the whole tree for each, which took most of its time. So on 6e778174 only the patched files were compiled.
The first try at that "caught" all 11 on PostgreSQL with its first seed, because the nodes refused a command of another build. The script, too, takes any failure for a catch, so read its reasons.

## The three questions, from the guide alone

The application was a shop on Django 3.2, with its sessions, logins and admin pages: 7,235 requests in 61 sessions. The build was c0bef3a1. Reprise's user had `CREATEDB`, `CREATEROLE` and `pg_read_all_stats`,
and on production `REPLICATION` and the application's role. `check` asked for two grants. It got that on `session_replication_role`, and not that for reading the WAL.

The first `capture start` led to `consistent` on 18, with nothing undecidable.

| Question | Answer |
|---|---|
| 15 to 18 | The same answers. **Its speed stayed open.** Other work took the cores during the second run, and `compare` listed 22 of 41 statements as slower. It did say that a busy machine may be the cause, and the server's own times for the two that it explained were level. |
| `random_page_cost` from 4 to 40 | It named the setting and five slower statements. The three that it explained had turned to sequential scans. The guide's `ALTER SYSTEM` needed a superuser, and now says so. |
| Two cores to one | `headroom` fell from 3.34 to 2.04, with `database` as the limit. One trial of the first search met a stall, so its true figure lies between 3.34 and 3.97. At production's pace, `compare` was too noisy to judge. |

The three pages render in Chromium. Three of the five slower statements had one label, since Django's list of columns filled it. A label now loses that list first.
Keeping its head and tail was not built, because the table's name lies between them. Two blemishes are left: a verdict's commands show their backticks, and a reason that begins with a table reads `Public.invoice`.

## Hibernate and pg-boss

[The reference](../docs/reference/undecidable.md#real-applications) has their figures, from replays on 15. Hibernate's first run is `inconclusive`, because pgjdbc 42.7.7's `getTables` and `getColumns` return the database's name.
They were not added to what every run accepts: their values choose what they ask, and accepting them would hide a change that fails Hibernate's validation. `report --accept` gave `consistent` with no second replay.

## Earlier releases, and the archive

All of this ran on 6e778174.

- Each of 4776682, fc28437, 963bd93, a14b607 and b4a0cc3 captured and replayed 400 transactions of pgbench, on PostgreSQL and on the store. The new build then started that cluster, showed and verified the capture,
  reported and explained the old run, replayed, planned again and replayed. Every command exited with 0.
- In a fresh clone, `./reprise demo` and `./reprise demo --postgres` were `consistent`.
- From the unpacked archive, a14b607's README ran as written: the job by hand, and the demo with a planted bug. So did its guide's upgrade, with the script for roles, and its dropped index, which `compare` found.
  Only addresses, passwords and run names were filled in. Its recipe for `pg_upgrade` was not run.

## Seed 100133

Another session's plain `UPDATE` began and locked row 9 while the take ran, so the take skipped that row. `Queues.meet` notes that the take may fit nowhere, and `RaceRules.classify` makes
it a race. The first replay matched, which settled the race, on the ground that the plan fixes its order. Here it does not: only locks from before a take's start get an edge to it.
The hostile order then presumably ran the take first. Row 9's value, 36 + 7, is one that breaks the check.

The first guess was that the error was not excused. Sessions ran side by side, so the seed may not repeat it. [It has since been fixed](lock-beside-a-take.md).

## After the last change

These ran once, on the code of f5a5865d. Mutants, libraries and the archive were not run again.

| Check | Result |
|---|---|
| Cases that a14b607 got wrong | All 57 passed. |
| Generated workloads, 2,000 to 2,299 | 299 passed, with 562,153 requests, no mismatch and 152 undecidable. The planted change gave `regressions` in 292, and `inconclusive` in 7. |
| With queues, 100,200 to 100,239 | 38 passed. Two had not ended when the sweep was stopped. |
| Simulation, 1 to 10,000 | 9,999 passed. |

Neither failure is a wrong answer. Neither was traced, and neither has an expected failure.

- **Workload 2,046** has one undecidable request in a round in turns, which allows none. It has no row changes, and uses REPEATABLE READ.
- **Simulation 8,061** has no fault in its replays, yet all five end with "snapshot too old". Earlier bugs of that kind placed [a snapshot too long before its turn](stretches-were-as-coarse-as-blocks.md).
