# Keeping the tests under 15 minutes

On a slow host `.ci/run` took 15.5 minutes. The tests on real processes start thousands of commands, each a new JVM with no class cache.

Each figure is one run. The host's speed changed by up to twice, and other work shared the machine, so small differences mean little.

| Option | Result |
|---|---|
| Eight forks in place of six, with the longest classes first | 16.5 minutes. The guess that cores were idle was wrong: the load average was over 30. |
| The launcher's class cache for the tests' commands | `SessionStateIT` took 46 s in place of 73. |
| Only the quick compiler for them | It took 64 s, and a third less processor time with its build. |
| All three, and `TestServerClockIT` no longer run as a unit test too | Chosen: 14.5 minutes on the slow host, and 9 once it was faster. |

Running every command from the jar failed: the fault tests' nodes load an agent from the test classes. Those tests start their commands as before. The price is in
[changed-checks.md](changed-checks.md): most commands under test no longer run fully optimised code.

## From 26 minutes

With more tests, `.ci/run` took 26 minutes on 32 cores. We ran each class in a JVM of its own on machines of 8 cores, under a parent that
counted the processor time of everything that it started. Each figure is one run. Two or three classes shared a machine before, and four to
six after, which inflates the later figures. The machines' speed also varied.

A class used about two cores, so eight forks left half of 32 cores idle. On PostgreSQL, commands and nodes took nine tenths of the processor time:

| Step | Wall time, s | Processor time, s |
|---|---|---|
| `up`, with 11 nodes and two servers | 4.4 | 20 |
| `capture start`, `capture stop` or `replay` of one insert | 1.6 to 2.4 | 2.0 to 3.2 in the command, and about 1 in all else |
| `--version`, with the class cache | 0.3 | 0.6 |
| An idle cluster, for 10 s | | 0.7 |

The guess that `initdb` and shared clusters were the place to save was wrong: a class's set-up costs as much as two captures with their replays.

| Option | Result |
|---|---|
| A cluster's commands run one after another in one JVM | Chosen for the tests of what commands answer. `BypassIT`'s commands took 48 s in place of 304. |
| Only the quick compiler for nodes | Chosen, but not for the fault tests or the demo. `ComparisonIT`'s nodes took 34 to 43 s in place of 85. `LimitsIT`'s, which are under load, took 152 s in place of 161. |
| One pool for all scripts, in place of five classes | Chosen. With the two above, 203 scripts and their share of variants took 165 s on 8 cores, and 1,009 s of processor time. Before, 57 scripts took about 260 s there. |
| Unpacking the archive once for `DemoIT` | Kept, but no gain was shown: 670 s on a fuller machine, against 593. |
| Lint, unit tests, fault tests, scripts and the other tests side by side, with 14 forks for the last | Chosen. `mvn verify` still runs them in turn. |
| Commands inside the test's own JVM | Not tried. Standard output and the environment belong to a process, and scripts run side by side. |
| Changing how the fault tests start their processes | Not tried, since their timing is part of what they test. They now take about a third of all processor time. `ReplayFaultsIT` is the longest class: 323 s beside one other class, and 603 s beside two. |

| Processor time, s | Before | After |
|---|---|---|
| `BypassIT` | 495 | 158 |
| `ComparisonIT` | 187 | 84 |
| `GivingWayIT` | 206 | 142 |
| `ReportsIT` | 156 | 90 |
| `NodesIT`, whose commands are still processes | 554 | 494 |

A reused JVM must not change what a command leaves behind, so it is ended if a command leaves a TCP connection or a child. The first check
counted every socket, and the JDK keeps one of its own. The second looked at once, and `capture stop` has a connection for a moment after it returns: 205 JVMs
were ended in 220 scripts. It now waits up to 200 ms, and none was ended in the next run.

What failed on the way:

- `wait` on a background pipeline lost the failure of its first command, even with `pipefail`. Each lane is now a subshell.
- Failsafe ignores `-DskipTests`. The build step also gives `-DskipITs`.
- Asking twice for a process's `onExit` hung a run, once its ID had been used again.
- A fuller machine found two faults. The checker did not know that a transaction which is open at the start gets a session of its own.
  And a cold JVM could take longer to lift `idle_session_timeout` than the 200 ms that a test sets, which failed `capture start`.

The price: outside the fault tests and the demo, nodes no longer run fully optimised code, so a race that needs it shows less often. And most
commands on PostgreSQL no longer start cold. The tests in `reprise.cli`, and every command that a test signals or kills, still do.

## What repeated runs found

We ran the whole suite on seven successive commits, split over eight machines of 8 cores. One more run had four such machines, which is about as crowded as `.ci/run`.

| Failure | Seen in | Cause |
|---|---|---|
| A simulated replay hung | the first run | A replaced coordinator [made the store forget](replay-recovery.md). |
| `status` showed no recording | the crowded run | It left out a section after 2 s, which a cold command can need on a busy machine. We inferred that from the code. It now waits 15 s if every node has answered. |
| The `hot-table` workload on PostgreSQL had one undecidable request | the sixth run | A lookup by key saw its key twice, and the restore had the rows in the other order. "One row at most" had counted as a fixed order. `doubled-key-order.sql` repeats it. |
| The lint failed | the sixth run | A comment linked to a method that had moved. Linting only the changed files misses that. |

The first whole run of the new `.ci/run`, in a fresh clone of bf52d63 on 32 cores, took 13 minutes 11 seconds for 2,124 tests. Other work used a few cores for part of it. The fault tests end last.

## From 59 minutes

The cases had grown to 618, and ran after everything else, twelve at a time. Their failures showed only at the end.

All figures here are from 2 to 6 cores of a virtual machine whose other 26 were busy. Its host took up to a third of the time away, and
`--version` cost twice what it did above. Each is one run, so differences under 10% mean nothing.

### Where a case's time goes

Processor seconds of a case with one insert, on two cores and with the class cache:

| Step | Users' flags | Without the cache's profiles | Only the quick compiler |
|---|---|---|---|
| Two `initdb`s, and starting both servers | 1.7 | 1.6 | 1.7 |
| `up` with seven nodes, and `status` twice | 23.8 | 17.3 | 13.0 |
| `capture start` | 7.3 | 7.1 | 4.8 |
| `capture stop` | 8.6 | 7.3 | 4.5 |
| `replay` | 11.3 | 10.0 | 6.1 |
| `down`, and stopping the servers | 2.8 | 2.2 | 1.8 |
| All | 55.5 | 45.5 | 31.9 |

So a case is mostly JVMs that warm up. The two compilers' threads took two thirds of the nodes' time.

| Option | Result |
|---|---|
| Leasing a running cluster | Chosen, for about 330 cases. It saves `up` and `down`, 22 s. A sample of 45 took 22 s each, and the pool about 9 s more for its nodes' work and for emptying them. |
| Taking the URLs from `up --json` | Chosen. It saves two commands, 4.6 s. |
| Letting picocli read only the named subcommand | Chosen, and users gain too. A command that ends at once took 0.81 s in place of 1.14 (four runs each). |
| Pinning each test to four cores, and a leased case's commands to three | Chosen. The case took 66 s on two cores and 77 on four, where a JVM has a second optimising thread. We did not time it on 32. |
| One build for the classes and the launcher, with the quick compiler for `javac` and for old releases' builds | Chosen. With both class caches it takes 90 s on six cores, during which no test runs. |
| Template data folders | Not built. We had expected much, but they could save 1 s at most, and would give all servers one system identifier. |
| Caching the launcher's dry run and checksum | Not built. They cost 0.27 s and 0.01 s, and whether a JVM starts depends on the limits of each call. |
| Verifying all of Reprise's and the driver's classes, and parsing some SQL, for the class cache | Dropped. The cache grew from 66 to 87 MB, and the three commands took 32 s on three cores, against 27 to 36 before. They also link about 1,100 lambdas each, which only a run against a server would cache. |
| Only the quick compiler | It gains most, but is not what users run. It is there as `--quick-compiler`. |
| Dropping the profiles, or optimising later, for users too | Not done. Planners and replays gain by the profiles, and this machine could not have shown the cost. |
| One warm JVM for a case's commands | Not done. Cases are the tests that still start their commands cold. |

### How clean a lease is

The first plan was to lease servers too, and to undo what a case had done to them. New servers cost only 1.7 s, so each case has its own, and
only the nodes stay. A pattern over a case and the helper functions that it reaches says whether it may lease. `cluster` checks its URLs and
environment again, and starts cold if they differ. That check first failed the case instead, which was too brittle: `CONTROL=1 recording` tripped it.

A cluster goes back to the pool only if its processes, settings and files are those of its start, but for the marks of deleted folders and of a gateway's life. We cannot show the same of
the nodes' memory. A bug that only a new node has now shows in the other half of the cases, and not in these. In return, nodes now live through
dozens of captures of different schemas, as users' do. At first 9 of 45 cases ended while they recorded, and each cost a cluster. They now abort their capture.

### The queue

| Choice | Why |
|---|---|
| Tests share overlapping sets of four cores | With cores of their own, every wait would be idle time. With all 32, each JVM sizes itself for the whole machine. |
| Exclusive tests go first | Later, cores would have to be drained for each. |
| No test overtakes the head of the queue | A large test cannot starve, and the head always starts once nothing runs. |
| The load rises only while over 12% of the time is idle | Declared cores are guesses, and some cases mostly wait. Weights from a run's own times would feed back: a crowded run makes every test look light. |
| Each test has a parent that adopts its orphans | Nodes and servers detach themselves. Their time is now counted, and a timeout leaves none behind. |
| Each class has a JVM of its own, under JUnit's console | Maven would cost a start for each, and has one queue for each plugin. |

The price of pinning: on four cores a gateway has two loops in place of eight, and the store does not poll. So eight classes with real load see 12 or 16 cores.
`ReplayFaultsIT` has twelve of its own, the fewest with which its store polls.

### What the samples predicted

Before any full run, extrapolated from samples on that busy machine:

| Tests | Sample | Core-seconds of all |
|---|---|---|
| 333 leased cases | 45, at 31 s with the pool's share | 12,000 with the pool's starts |
| 288 cold cases | 11, at 94 s | 27,000 |
| 36 exclusive cases, and two exclusive fault classes | `ReplayFaultsIT` held six cores for 420 s, and used 1,163 s. We guessed 50 s for a case. | 12,000, much of it idle |
| Linters and unit tests | All | 2,000 |
| 66 other classes, with the scripts | Nine, at 6 to 191 s. We guessed the largest from the figures above. | 15,000 |

That is about 40 minutes on 32 such cores, which misses the target of 25. What is left is mostly the warm-up of JVMs with users' flags.
The next step would be a cheaper start for the product itself, measured on a quiet machine beside its cost in speed.

### The first full run

At c54d754, in a fresh clone, it took 64 minutes and 74,000 s of processor time. The host took 20 to 43% of the cores' time in every sample, so it cannot be set against the 59 minutes before. No run on a quiet host has been made.

| Minutes | What ran |
|---|---|
| to 1 | the build |
| to 8 | tests with cores of their own, with about a quarter of the machine idle |
| to 23 | integration classes: 18,000 s of processor time |
| to 48 | cold cases, at about 95 s each |
| to 63 | leased cases, at about 36 s each without their nodes |

Even with no stolen time, that is far from 25 minutes. The queue now keeps the machine full, so only less work can help: a cheaper start of the product's JVMs, and more cases that lease.

Six of 3,113 tests failed:

| Test | Cause | Mended by |
|---|---|---|
| `lock-table-is-smaller` | Seven sessions each read a hundred partitions, and now and then overran a small lock table. That is from reading. | The product: the lock table bounds their number. |
| `latency-against-production`: 1,983 µs against production's 391 | The comparison of a mended statement's rows went right behind it, and could hold the core that the gateway needed to read the answer. With both pinned to one core the case failed, at 799 µs against 381. Sent after the answer, it passed, at 499 against 459. One run each, and that is less than the failure's size. | The product, for one more round trip in each mended statement. |
| `reserved-block-uses-up-the-sequence` | Its new bound was one run's count, and its `setval`s race. | A bound counted from its SQL. A reading of 107 other bounds found no such error. |
| `SurroundingsIT`'s left-over write | It gave a made-up run, and the new fence ends such a session. | The earlier run's real token. |
| Two variants of new scripts | A temporary table past the gateways, and a harmless index that was taken for a change to catch. | The list of unfit variants, and an unchanged replay in the script. |

A model that wrote none of those test changes read them. It found that my first change to the script had dropped its verdict, which is back.

Afterwards the failed tests passed, with about 120 entries of the queue that those changes could touch. The whole suite was not run again.

### On a quiet host

At fc9ba85, in a fresh clone, 3,258 tests took 38 minutes and 59,400 s of processor time. The host took under 1% away. The first four minutes, in which tests have cores of their own, left two fifths of the machine idle. Two tests failed:

| Test | Cause | Mended by |
|---|---|---|
| `ForwardingSessionsTest` | Two new methods were not passed on. It takes a second, so the queue runs it last, and nobody had run it. | The product. |
| `status-blames-a-starved-node` | `status` meant to wait 15 s, but gave up when the handshake did, after 5. My first guess was that other tests went on starving the node, and I gave the case its own cores. Busy loops on its cores did not repeat the failure, and the failed run had been too short for that wait. | The product: `status` connects again. The case is unchanged. A copy that starves the node harder failed before and passed after. |

### On a slower processor

On 32 Xeon cores, 48062bfb took 47 minutes, and failed one test, for [a real bug](cut-inside-a-pin.md). At f5a5865d all 3,472 tests passed in a fresh clone, in 42 minutes and 62,600 s of processor time.
That time alone is 33 minutes on 32 cores, so no order of the queue reaches 25.
