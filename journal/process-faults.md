# Faults on real processes

## The problem

The simulator runs the real node logic, but not the sockets, disks, JVMs or commands, and it cannot run PostgreSQL. The
promises need the same check there: what clients sent and got back, and what the test database executed, set against
each promise by the history checker.

| To run | Command |
|---|---|
| the scripted faults, as CI does | `mvn -Pquick verify -Dtest=NONE -Dsurefire.failIfNoSpecifiedTests=false -Dit.test='*FaultsIT'` |
| random, overlapping faults | `tools/process-faults soak [--postgres] [--seconds N] SEED...` |
| the same steps on any cluster, with faults from outside | `tools/process-faults --help` |

The nodes' logs, and the records of a failed check, stay in `target/process-faults`.

## Decisions

**A Java agent records what test gateways execute.** The other way was a second main class for nodes, in the tests. That
copies the real one, and `reprise up` would restart a killed gateway without it, so the history would have holes. The
agent wraps one argument of `Gate.start`, and nodes start as users start them. If it ever failed to attach, the checker
would find that no request finished.

**The simulator's client, over JDBC.** The simulator's connection shares its message codec with the gateways, and has
no TLS. One interface lets the same client use PostgreSQL's own driver, which works between machines and in front of
PostgreSQL.

**Scripted faults are timed by progress.** A fault strikes when the nodes' counters reach a share of the tasks or
requests. With sleeps it would come before the JVM had started on a busy machine, or after the end on a fast one. Plans
have 608 tasks, and a fault landed at most 28 tasks after its mark. Replays run at speed 1, and the test fails if the
command has ended before a fault.

**The stall limit is the one timed assertion.** A thread naps for 10 ms at a time beside the replay, and adds up how late
it wakes within any 2 s. The run's longest stall must be under 2 s, less that much if the load average is above the core
count. At first such a miss was skipped, so on a busy machine the test could not fail.

**A killed test takes its servers with it.** A shutdown hook does not run on kill -9. So each cluster and PostgreSQL server
has a shell that waits for the end of a pipe from the test's JVM, and then stops it.

**Random faults keep to one stated limit:** of the recorders, and of a side's voters, only one at a time is without its
data. Otherwise three threads kill, pause, wipe and revert what they like, the commands included, for 50 ms to 13 s. A
seed fixes the cluster's shape and each thread's draws, but not the interleaving. So a failure is studied from its
records, and a seed that passes the second time proves nothing.

**PostgreSQL's captures needed two allowances in the checker.** Auxiliary steps can come before a transaction's first
request, so a commit that the transaction did not see must follow the first of those steps. And an undecidable request
may get another answer. Runs allow 0.1% of those. The load has deadlocks, lost conflicts, dropped connections and racing
autocommit statements.

## Bugs found

| Symptom | Cause | Seen by |
|---|---|---|
| With `lost-write`, a run under faults had other first causes: 255 against 256, with 7 not shared. | A commit that lost in production won in the replay, and wrote rows that the plan orders only as reads. It is now only tried. | `ReplayFaultsIT`, and store seed 2. The simulator had it first. |
| On PostgreSQL, a gateway that was paused for 10 s across `capture stop` made a gap, and the next capture could not start. | The stop gave up after one try, and the gateway never heard of it. | PostgreSQL seed 106, and then a scripted test. The run on separate machines had it first. |

## Results

All of this ran at low priority on a shared 32-core machine, at load averages from 28 to 113.

| Random faults | Jobs finished | Failed | Last round, at dd734f6 |
|---|---|---|---|
| store | 14 | 1, the first bug above | seeds 21 to 24 passed |
| PostgreSQL | 15 | 1, the second bug above | seeds 201 to 203 passed |

The two seeds that failed passed after the fixes, as did the scripted tests of both bugs. Jobs that were stopped for a
newer build are not counted. At most 0.02% of a job's requests were undecidable on PostgreSQL.

Later rounds ran two jobs at a time on 8-core VMs, with the stricter faults. Up to 669ae69, six jobs on the store failed, all from the tests'
own mistakes: two on taken ports, and four that changed-checks.md describes. From 05d9e1f to 3b06f48, all 14 jobs on the store and all 8 on
PostgreSQL passed.

The 26 scripted tests passed at dd734f6. With agents killed and paused, the longest stall was between 151 and 1,007 ms
over nine runs. The tests took 17 minutes in all, in classes that run side by side where there are cores for it. They
have not been timed on a quiet machine.

## Mistakes in the tests

- Closing a cluster once hung for minutes, in `Process.onExit()` on a command that had long ended. Called that late, it
  waits for whatever has the process ID by then, and the machine had 32,768 IDs. The harness now asks at the start.
- The first random faults killed `plan` about every 4 s, which was less than a JVM took to start and work on the busy
  machine. The faults now end after a set time. For a while commands also got 8 s of peace after each fault, and the
  round built two plans in place of four, with fewer chunks. That was weaker (changed-checks.md) and is undone; the results
  above were taken with it.
- On machines that give ports from 16,384 up to outgoing connections, one of those took a killed node's port, and the node could
  not start again. The tests, `demo` and `up` now read that range and keep out of it.
- The test of a lost test gateway on PostgreSQL looked for the word "lost". The verdict was right, and said "no longer
  holds the run's sessions". The test now requires the gateway's name.

## Not covered here

kill -9 keeps the page cache, so these tests lose no unsynced write. Power loss, partitions, full disks and clock jumps
are the simulator's, and those of the runs on separate machines. The checker does not see inside the test store: it
judges exactly-once writes by the rows that a run leaves, in which each write is a unique tag.
