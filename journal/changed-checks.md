# Checks that were changed

A fault test that fails gets a fix in the system. If the test itself is wrong, one as strict replaces it, and someone who
did not write the change checks that. This is a model-made review, of dd734f6, by a model that wrote none of the changes.
It read diffs and scripts, and ran nothing.

## As strict as before

| Change | Why the old check was wrong | The new one |
|---|---|---|
| The limit on a hang (b5c15d5) | 200 s at speed 0.3 are due to take 667 s, and the limit was 300 s. | It adds the window's length over the speed, which a run that starts over may need whole. The length comes from the operator's calls, so a wrong time in the capture cannot stretch it. At `max` nothing changed. A paced run may stall for that much longer unnoticed. |
| Statements after the stop | They are in no capture, so they owe no order. | It still demands every statement that succeeded before `stop` was called, and all of a committed transaction's. The first version was never committed. |
| Recorders (18383c9) | It demanded that two restarted recorders go on without the third, which can call a confirmed blob absent. | Stricter: old disks overlap every fault, a refused vote fails, and a disk "a moment old" is tried. Going on without the third is no longer promised. |
| Unknown commits (f5e183f) | It demanded a gap for a commit that never happened, and a complete capture after two minutes without proof. | Stricter: a commit that is an hour late is a gap, and each way of settling is checked against the rows. |
| `HostileReplays` (6058f34) | It changes rows on purpose, which the first attempt now refuses. | It skips only that guard, which has a test in `WindowTest`. No assertion changed. |
| A lost test gateway on PostgreSQL | It looked for one word. | It demands the gateway's name, exit 4, `inconclusive` and no mismatch. |

## Looser than they need have been, and closed since

The review found these. a23ddb9 closed them, apart from the two marked earlier.

| Change | Why it had to change | What it no longer caught | Now |
|---|---|---|---|
| A capture without one disk (b5c15d5) | The promise is about requests, not the progress note. | It compared totals, so one stream's unconfirmed block could hide another's lost one. | Each stream must keep what its own note confirmed. Within a stream it still compares counts, since a note names no block. |
| A commit that was settled late (24a64bc) | The product records it as changed rows. | Any unknown outcome got the allowance, in any session. | Its session holds nothing else, and the connection's own session ends that transaction in an interrupted commit. |
| `PlanFaultTest` (2e2c700) | A finished plan is not synced, so a power loss may take parts. | No fault of any kind began between the last task and publication. | Kills, pauses, partitions and restarts of the command go on, and are aimed at that moment. |
| Auxiliary steps on PostgreSQL (5d73dfe) | An earlier step may take the snapshot. | Each order was held to the laxer of that step and the opener. | Both are held to the step that takes it. Only a statement that is tried several times keeps two ends, since any try may match. |
| Undecidable requests (5d73dfe) | The product does not promise their answers. | The checker left the 0.1% to the product's verdict. | It counts the differing answers itself. |
| A repeated `capture start` (5d73dfe) | A killed start may have succeeded. | Any exit code passed if the capture was recording. | Only exit 2 with "already", after a try that was cut short. |
| The stall limit on real processes | A busy machine stalls everything. | It was skipped when missed on an overloaded machine. | Never skipped. Only the machine's own measured stall is taken off. |
| `SizingTest` (e96245c), closed earlier | The planners' heaps went from 12 to 8 GiB on purpose. | The old default passed too. | It demands the exact heap. |
| The soak on real processes (5d73dfe), closed earlier | No command can finish if it is killed faster than it starts, so the faults must end. | It also gave commands 8 s of peace, and built fewer and smaller plans. | Only the end of the faults is left (b231eb2). |

## Changed with the product

A run that compared nothing became inconclusive, where it had been consistent. The checker demanded the old verdict, so
about one seed in 70 failed. It now demands the new one exactly when the capture holds no request that was not interrupted (a23ddb9).

A commit's context gained a 4-byte hash, and in seed 1064144 three of its bytes read as a tag that no client had sent. Tags are now
taken only from a commit that stands alone, the one kind that carries rows.

The soak read each plan back while recorders' disks were still being lost, and seeds 34 and 35 found a part gone. Plans are promised
two copies, and commands build them again. The soak now does too, but only if two disks were lost since that build began.

Soak seed 41 at 669ae69 found a part gone after one lost disk. Two recorders that lack a blob prove it absent, which for a plan's
unrepaired copy is wrong while the third is away. A command then builds the plan again in vain, and no promise breaks. The soak now reads the
same plan again for up to 20 s, so a part that is really gone still fails it.

A test woke a paused gateway at 75% of a replay. Since a silent gateway gets 10 s, the run is late by then and does its second half
in a burst, while each look at the counters waits a second for the paused node. It once ended unseen. The gateway now wakes as soon as
another executes requests of the next attempt, and the command must still be running.

## The review of a23ddb9 to 9d71736

A model that wrote none of it read the diffs, and ran nothing.

| Change | As strict? |
|---|---|
| The verdict of a run that compared nothing | Yes. It demands one verdict, worked out from the capture's requests. |
| Undecidable answers, late commits, streams, a repeated `capture start`, `PlanFaultTest` | Stricter. Each only adds a demand or a fault. |
| The step that takes a snapshot | Stricter. It does believe the product's flag for which step that is. |
| The stall limit | Stricter on a busy machine, where it was skipped. At first it also took the machine's own stall off on an idle one, which was laxer. Now only an overloaded machine gets that. |
| Tags are read only from a commit that stands alone | Yes. Other commits' contexts were empty, and now hold a hash. A commit whose tags are missed shows as absent, so it cannot pass unseen. |
| The soak plans again after a lost part | Yes, for what is promised: a plan has two copies, and one that is lost is built again. It excuses only the test's own read, and only after two disks were lost during that build. |
| `SetbacksIT` repairs a copy | Yes. It demands a counted damaged copy and three good ones, and also cuts a file short. The `repaired` figure itself is left to the vault's tests. |
| `FlakyVault` lists lost blobs | Stricter. The planner can no longer learn of a loss from the listing. |
| A paused gateway wakes in the next attempt | Yes. It is now proved to have been given up, and the command must still be running. |
| The set-up that the fault tests now share | The same faults and lengths. |

After that review, the machine's stall is taken off only where the check used to be skipped: at a load above the core count.

## The clocks of separate machines

The old mapping could not support its finding: 15 and 26 µs are far below what a probe can resolve, and it had no probe for
45 s. The new one fits a line to the fastest probe of each 10 s, takes nothing from the records that it judges, and allows
no skew. So it is a fair replacement.

But a probe fixes an offset only to within half its round trip, 0.35 ms or more, and residuals do not show a steady
asymmetry. The two requests' margin of 0.4 ms is of that size, and the control shifted by 2 ms. So those runs show that no
request started 2 ms early across gateways, and give no evidence of less. They do not prove the order of those two. On
one machine and in the simulation there is one clock.

The script is not in the repository. The review read its final version, and neither the earlier one nor the probes.

## A latency test that read the wrong statement

`ApplicationIT` demands that a trivial statement's median latency in a batch is under a third of a 3 ms table scan's. It failed now and then, once with 983 µs against a limit of 965.

Two guesses were wrong. The first was a busy machine, and the scan was made four times as long (f519b1e). The second was that a clump of replies gives its time to the quick statement, and the product
was changed for that. Both are undone. The test then failed on an idle machine, and printing the report's rows showed why: it took the last statement that was not the scan. That is the driver's one
`SET application_name`, which a cold gateway takes 1 to 13 ms for. The trivial statement's median was 174 µs.

The test now names both statements, with the same limits. For a while it also ran with the machine to itself, where a build without sampling passes it (55 µs), since an idle machine makes no clumps. `SamplingTest` holds that rule.

## The review of 8a2c0d8 to 86825e6

A model that wrote none of these changes read them. The first five are [corrections to the outside check](promise-check.md#mistakes-of-the-check).
Their earlier versions were never committed, so the review rests on the present code and that page's account.

| Change | As strict? |
|---|---|
| The graph's rule holds both orders to the step that takes the snapshot | Yes, for what is promised. One step must follow the commits seen and precede those missed. It believes the product that this step takes the snapshot. In one capture it applied to 163 of 20,483 writes, and to no read. |
| Only an auxiliary read is such a step | Yes. Fewer steps qualify, and both orders still meet in one. |
| Clients read each other's rows before the import | Stricter. An empty graph fails the rule. |
| A replay past a client's timeout is given up to five times | No, it is looser: it excuses finding 16. It repeats any command that ends as `failed`, and not only a failed login. It cannot hide a mismatch, since the first verdict counts and five failures break the rule. |
| `cluster.toml` is synced | Yes. No rule or fault changed, and it is synced before any node starts. |
| `ApplicationIT` names its statements | Stricter. The limits are the same, and now hold the right statement. |
| That test runs alone | No, it is looser: as said above, a build without sampling passes it. Only `SamplingTest` holds that rule, and nothing does from end to end. |
| `pom.xml` runs the tests in two executions, with one `verify` | Yes. In a small project with the same plugin block, each test ran once, and a failure in either execution failed the build. |
| `RandomWorkloadIT` | Yes. The old test has the same statements, seeds and assertions. Its clients now tolerate 21000, which none of its statements can raise. The new test only adds, but sets no limit on undecidable requests. |
| `TestServerClockIT` expects 0 where it expected 1 and 4 | Yes, for the new promise: it demands `consistent` both times, which the old code fails. A statement that outlasts its client's timeout is no longer a regression, on purpose. |

Three checks are weaker than the promise of 86825e6:

- No test cancels a statement on the test server, which must make the run `inconclusive`. The old `TestServerClockIT` reached the branch that this replaced.
- `SetbacksIT.aTimeoutThatAPausedGatewayCausedIsNoRegression` still accepts `inconclusive`, and could demand `consistent`.
- So could the outside check's case `slow-moment`. It also does not demand that a process was stopped.

After that review, the latency test runs beside the others again, a cancel on the test server has a test, and the paused gateway's test demands `consistent`.

## The review of 86825e6 to 776fc70

A model that wrote none of these changes read those to the harness, the build, the mutant and the tests below. No assertion in them became less strict.

| Change | As strict? |
|---|---|
| The tests' commands run the jar, with the class cache and compact headers | Yes. It is nearer to what the launcher runs. |
| They use only the quick compiler | The assertions are the same, but the commands of most `*IT` tests no longer run fully optimised code, so a race that needs it shows less often. Nodes do not inherit the flag, and the fault tests start their commands as before. |
| Failsafe has one execution, more forks and another order | Yes. No test has the tag `alone` any more, and `verify` follows the one execution. The latency test has the same limits, on a busier machine. |
| Surefire leaves out `*IT.java` | Yes. Only `TestServerClockIT` matched both patterns, and Failsafe runs it. |
| `roster.patch` | Yes. It still leaves every gateway but the first off the roster. Seed 10 fails with it, for a gap where there should be none, and passes without it. Its seats come from a hash, so two could collide, about once in 65,536 pairs. |
| `FrontDoorTest` covers every seat, in place of 256 lives of each gateway | Yes. `WindowTest` and `StoreScenariosTest` now hold that lives get different seats. `ProxyTest` still checks `Incarnation.gatewayOf`. |
| `SetbacksIT` | Stricter. The paused gateway's run must be `consistent`, and a cancel has a test. |

The harness now needs `target/reprise.jar`, which only `package` makes. `mvn verify` does. But `StoreBenchmark` starts a cluster too, and its documented command, `mvn -Pquick test -Dtest=StoreBenchmark`,
stops before `package`. By the code it then finds no jar, or measures an old one. That was not run. The harness now uses the jar only when Failsafe names it.

The outside check's `slow-moment` still accepts `inconclusive`. It was `consistent`.

## The review of `in_the_way` at c90999a

A model that did not write the change read it, and the records of the wave at 776fc70. It did not run the changed case.

**The old case was wrong, not Reprise.** With seed 9145, `capture delete` was started at 14:15:26.47. The agents had let go of the run's last lanes by 26.89, `replay` exited
as `consistent` at 27.47, and `delete` at 27.65. The same command had taken 1.26 s just to be refused earlier in the case, so it very likely asked the gateways after the run's end.
No log has the moment at which it asked. The second broken rule, for `--no-restore`, follows from the deletion.

**The replacement is as strict, but cannot pass.** It changes no rule: each refusal must still exit 3, and the replay must be `consistent`. At `--speed 0.1` the three refusals, which
end about 16 s after the replay's start, would meet a running replay. But `Staged.do` kills a command after 60 s, and the case gives no other patience.

| Back end | The wave's replay at speed 1 | Expected at 0.1 |
|---|---|---|
| PostgreSQL | 12.1 s | about 110 s |
| The store | 11.7 s | about 110 s |

The case captures under load for at least 7 s, so no machine can replay it in under 70 s. The replay would end with code -9, which breaks the rule `consistent` on both back ends, and the last refusal
would follow a killed run instead of a finished one. The call needs more patience, such as `self.replay("--speed", 0.1, patience=300)`. That change was then made, and the case held on both back ends.

## The review of 69c59b6 to 5742caf

A model that wrote none of these changes read every changed test, tool and benchmark, and ran the tests that it then tightened.

| Change | Why it had to change | As strict? |
|---|---|---|
| `Capturing.checkUndisturbed` allows 72000 | An old snapshot now gives way, and every third seed has small heaps. | It was not. Any transaction of 250 ms had the excuse, even after the large writes had ended. Now 14 of them must have been sent within it, where 16 fill the limit. Seeds 1 to 150 pass. The limit of 200 ms is the same, and the other seeds allow no error. |
| `ListClient` counts 72000 as having no effect | The same | Stricter. Such a transaction had an unknown outcome, and now its tags must never appear. |
| `TestServerClockIT` expects `inconclusive` for a stretched lock wait | An added lock wait is no longer a mismatch. | Yes. It demands one verdict, no mismatch, and a reason with the lock and its holder. A hang still fails it. |
| The outside check's `set_back_in_a_wait` | The same | It took any lock wait. Now the reason must name the advisory lock and the planted trigger. |
| `SetbacksIT` kills a stop later | A stop has no session on production while it orders, so the old sign of that moment is gone. | It was not. Nothing showed that the kill came before the verdict, and a later `INSERT` had given way to an `UPDATE`. Both are back, and the `UPDATE` stays. |
| `SetbacksIT` finds the start's session by its name | The start now has several. | Yes. It still demands that a hold ran out. |
| `NodesIT` passes `--disconnect` | `down` no longer cuts clients off. | Each old refusal is still demanded, beside the new ones. But nothing showed any more that a plain `down` stops a capture that has no clients. That is back. |
| `FootprintIT` takes `DISTINCT` over another table | The analysis now sees that the old column is a key, whose values are never equal. | Yes, for the old rule. The old statement had been dropped, and is back with its new answer. |
| `limit-any-changed.sql`, `dropped-deferred-key.sql`, `ScriptsIT` | A doubt excuses only what its cause can do. | Stricter. They demand `regressions`, and count the mismatches. |
| `TransparencyIT` expects "committed inside" | Only a routine that does commit makes a gap. | Yes. Its routine commits. |
| `SettingsTest` | The test server can be changed on a running cluster. | Yes. The refusal is now demanded for production, and the old password must not be carried over. |
| `OutputsTest` lists undecidable statements with their values | Reports show both results. | Stricter. The test for hidden values now includes such a statement. |
| `PreparationIT`, `StoredPostgresCaptureIT`, `UndecidableTallyTest`, `OrderingIT`, `LedgerTest`, the proxy's tests, `StrictDatabase`, `SimStore` | Renamed tables, classes and parameters | Yes. No assertion was lost. |
| `Mayhem`, `World`, `SimulatedFaultsTest` | Memory limits, and a sequencer that no gateway reaches | Stricter. They add a fault and two branches that must be reached. Every seed takes another course. |

Another model has since read the first of them (c150140), and ran nothing. It is as strict. The write has the same delay and text, and the
verdict has the same assertion. The wait comes after the verdict, so it cannot move the write out of the run, and it fails the seed after five minutes.
What went is a late write into the next slice, by accident and against an assertion that it made wrong. No seed puts an intruder beside a slice on purpose.
| `bench/compare` | `compare` may now call a pair too noisy. | It counts those apart, so its false alarms mean little without that number. Neighbouring pairs share a run, and are not independent. |
| Tools pass `--disconnect` to `down` | As for `NodesIT` | No rule changed. `store-postgres-capture` may be given an older build, which refuses the option and would leave its nodes running. It has no client left by then, so the option is gone again. |

The changes from 5742caf to d31ea7b were read too. They add cases, follow changed constructors, or store the unreleased format 4's sample again. None is looser. Two were read more closely, and not run.

| Change | As strict? |
|---|---|
| `UnnoticedIT.aReadKeepsThePlanThatItMadeBeforeItWaited` | Stricter. It keeps both changes and its assertion, adds an heir that leaves, and demands a `consistent` replay. It now waits 2 ms where it waited 100, to reach short waits. So which of the two it meets depends on the machine, and a long wait is no longer certain. |
| The planted fault `slow` waits a short delay out on the spot (0348c78) | It makes the slowdown easier to find, and rightly: 20% had shown as 6 to 13%, and now shows as 16 to 32%. No read is due later than its share. But finds from before and after it cannot be compared, and no test holds the delay's size. |

The reviewer made two changes to the outside check itself, which nobody else has read. [That page](promise-check.md#doing-production-no-harm) gives their causes.

| Change | As strict? |
|---|---|
| `replaced_gateway`'s two clients write different rows | Yes. No rule changed, and the sessions are the same. |
| The new job `locks` lets a start fail once, and runs it again | It is looser than its first draft, which demanded more than the docs promise. Only two errors get a second try. No rule about clients changed. |

## The gate moves into the sequencer (64e5e59)

On the store, a test gateway no longer takes part in a replay, so a fault in one tests nothing. A model that wrote none of that
commit read its changes to the tests, and looked for faults that still aimed at test gateways.

| Change | As strict? |
|---|---|
| `ReplayFaultsIT`'s test of nodes that wake pauses the sequencer twice | Yes. It still demands a further attempt, and wakes the old gate while the next is at work. |
| Two more of its tests still killed `test-gateway-2` | It was not. That fault had become harmless, and both tests passed. They now kill the second sequencer while the first is still down, and start both. |
| `SmallHeapsTest` restarts the sequencer | Yes, for what it asserts. But it no longer has a new attempt under the same sequencer, where old versions are collected at once. Only the simulation reaches that, through partitions. |
| `SimulatedReplay` is a cluster in front of a database server | Yes. It keeps several gates and their notices under test, and every assertion. |
| `Replaying` still drew its victims from the test gateways | It was not. One scope struck no gate at all. It now favours the sequencer. |
| `Soak`, and the outside check's `kill_early`, still struck test gateways | They were not. Both now strike the test store. Neither was run after the change. |
| `WatchedBackend` and `Watcher` pass the loops and the prefetches on | Yes. The checker sees the same facts. |

The reviewer made two changes of its own. Nobody else has read the second.

| Change | As strict? |
|---|---|
| A seed waits for its intruder's write | Yes. The write came up to 500 ms late, and fell into the slice that follows, which was then rightly `inconclusive`. The verdict beside the intruder is judged as before. |
| `Mayhem` and `World` add stalled loops, small caches and async commits | Stricter. Every seed takes another course. |

## The review of 4776682 to 30f1b87

A model that wrote none of these changes read them, and compared the lists of test methods and scripts. No test was dropped or disabled. It ran one
experiment: the new rule of `compare` on the old test's pairs.

| Change | As strict? |
|---|---|
| `ChangesTest`'s 20% slowdown orders each pair so that the machine does not get faster | It was not. On the old pairs the new rule found 15 of 20, where 18 are demanded, and was silent on the other five. The rule was mended, and the old pairs and limit are back (36e4cab). So is the cached read whose misses are 20% slower. |
| Other cases of `ChangesTest`, since `compare` no longer knows latencies over time, or kinds of statement | **No.** A lone statement that is 20% slower shows only in `overall_ratio`. Unsteady, overloaded and cold runs have milder inputs, and need not be called too noisy. A gain is listed from a quarter, where it was from a fifth. Statements are judged from 2.3 µs, where it was 2.0, and cache hits may drift by a tenth, where it was by half. |
| `ManagedServiceIT` expects an undecidable role change, where the run used to end | It was not, since any undecidable request would do. The report must now list exactly that statement. |
| `ScriptFilesIT` skips a variant that cannot be set up | At first a false gap, or an error that a gateway caused, was a skip too. Now only the variants in `variants-unfit.txt` can be skipped (fdd401a). Those that were left out for a wrong verdict run again. Three scripts stay left out past the gateways, where a replay cannot see their change. |
| All scripts go from 15 to 18, where a fifth went from 15 to 15 | Yes. Each keeps its verdict, counts and texts, and two gain a count. |
| `TicketsUnderFaultsTest` and a trial's scenario go through a replay loop | Yes, for the answers and the digests. When the sequencer's process dies, the test's own loop now supplies the error "is over", so that assertion proves less. The remote path that gave it is deleted. |
| `CutsTest` forges a matching hash | Stricter. The digests are still tested, and the hash is too. |
| The history checker ignores one bit of a session's ID | Yes, for what the docs promise. It does so only for a transaction that began before `capture start` returned. No planted history tests the exception. |
| `RowChangesIT` | Stricter. A changed fee beside a clock must be a regression, and an abort's slot must be gone when it returns. |
| `ControlIT` no longer expects a conviction through dynamic SQL | Yes, for the new rule. Both statements stay, and each demands one verdict. |
| `WholeJobIT` expects `compare` to refuse a whole run against a sliced one | Yes. That is the new rule. |
| Integration tests reuse commands' JVMs, and their nodes use only the quick compiler | No assertion changed. The fault tests start processes as before. The others no longer run fully optimised nodes. |
| `SlotIT`, `PreparationIT`, `ParserTest`, `OutputsTest`, `DemoIT` and the store's changed signatures | Yes. No assertion was lost. |

The changes from there to 25eefce were read too, and none is looser. They follow changed signatures, add cases and add a fault to the simulation, whose seeds take another course.
`RowCacheTest` keeps its seeds, budgets and assertions for a cache without reservations. A simulated replay now runs 10 s more before it demands that no samples are left. The renewed mutants were not read.

A model that did not write it read the change to `judges/graphs.py` in dc4277a. A statement that is only prepared no longer counts as a transaction's first step. The first real
statement must still have its edges, so the judge is as strict.

`SimulatedReplay` now waits ten simulated seconds before it asserts that no samples are left, so that a replaced coordinator can wake and clear up. That lets a folder linger for a while, and
still fails if one stays.

## A checkpoint's threshold in `StoreMemoryTest`

`nodesStartFromACheckpointThatHoldsMoreThanTheirHeaps` needs a checkpoint to begin just after it has opened a snapshot. It got one by writing 133 MiB with heaps of 128 MiB, and so relied on a log that
passes its promised size. Now that a checkpoint is due at 25/32 of the heap, its first heaps are 164 MiB, which puts the threshold at 128 MiB again. Its writes, its small heaps and its assertions are the same.

## The stale indexes in `ControlIT`

The test needs a difference between production and every restore that only a control can show. It replaced an index's function, which 2d5f3bb made an omission, so CI's runs were `inconclusive` before the control
was asked. The function now stays, and reads a setting that only the session that built the indexes had. The indexes hold the same stale entries as before, and no assertion changed.

This change and that of `StoreMemoryTest` were each read by a model that did not write it, and found as strict. So was this one: `BypassIT` and the three scripts with `SKIP LOCKED` past the gateways pinned a doubt on the whole capture, which is deleted.
They now demand no mismatch and exactly one undecidable request, which is stricter.

## The review of a14b607 to 5d6339ad

A model that wrote none of these changes read every changed test and the new runner. No class, script, case or linter was dropped. Nobody else has read its own repairs.

| Change | As strict? |
|---|---|
| `sliced-run-forgets-mismatches` pauses an agent | It was not. On a busy machine `status` outlasted the capture's pause, so the run ended before the kill, and the case passed. It now reads the replay's progress, and demands the equal final state that only the sound database gives. Our first demand, more attempts than slices, was wrong: both courses report two. |
| `behind` and eight cases wait for a lock or a sleep to begin, where they slept up to 2 s | They were not the same tests. A long wait became one of a few polls, and the product has thresholds at 20 and 100 ms (`Pin`, `LateCauses`, `Ledger`). The old times are back, counted from the condition. We did not show a bug that only they catch. |
| `another-schemas-sequence` looks for a lock wait | It was not, since a wait of up to 60 s in the gateway passed. It has its 2 s limit as well again. |
| The other waits for conditions, and the bounds on undecidable requests | Yes, or stricter. |
| `no-superuser-doubt-is-settled.sql` analyses first | Yes. It has the same expectations, and `doubt-spares-earlier-requests` holds the other order. |
| `ChangesTest` | Stricter. |
| `HostileReplay` returns its counts | Yes. Its one earlier caller makes the same assertion. |
| The runner passed a class whose tests were all skipped, as Maven had | Such a class now fails, and any other's line tells of its skips. Planted classes that are empty, exit with 0, fail or fail afterwards, and cases that fail or are killed, each failed the run. |
| Tests are pinned | **No.** Most nodes have two loops in place of eight or twelve. `ReplayFaultsIT`'s store did not poll, so that class now has twelve cores. |
| Half of the cases lease a cluster | They no longer meet new nodes, or an `up` against their own server. We found none whose point that is, by a search of their text and not by reading each. |
| A later change lets a marker quote the manual, and not only the known issues | Looser about where a bug is admitted, and four markers use that. Each marker is stricter about the failure, whose last line must now match. |

## With narrow objects, clones and resuming

A model that wrote none of these changes read each.

| Change | As strict? |
|---|---|
| `productionGatewayIsLost` reads its clock after the kill's signal, and no longer before. It had failed once: the gateway confirmed a block in the 68 ms or more that the signal took to send. | Yes. No earlier time is sure to follow the gateway's death, and the bound on the gap's end is tighter. |
| Tests that need a mended write wrap their clock or UUID in `coalesce`, since a bare one is now exact. | Yes. No expectation changed, and the `+bare-clock` variants cover the bare form. |
| `obstacle-spares-earlier-cuts` and one test of `SlicesIT` use other obstacles, since a schema change is none. | Yes, but a stretch that ends behind an obstacle is now `inconclusive`, where it was refused. |
| The guide's cases run `reprise roles`. | Their assertions are the same, but they no longer run the page's own text. |
| `commit-behind-a-rollback.zip` lists no base rows, since it never held them and ordering now reads them. | Yes. Its streams are the same bytes. |
| Two application cases assert the graph or the verdict, in place of a time. | **No.** Nothing in the suite shows that a gateway frees commits at a doubted report's Bind, or bounds a queue's idle time without row changes. The timed forms passed once each, by hand. |
| `dropped-rows-block-a-start` waits until each node has shortened its log, in place of sleeping 6 s. It had failed once, at a load of 200. | **No.** A store that makes no checkpoint still fails, but it no longer needs one within 6 s. The failure showed a real gap, which is now a known issue: until that checkpoint, a node needs its old heap to start. |

## From b4a0cc39 on

A model that wrote none of these changes read each. Nobody else has read its own repairs.

| Change | As strict? |
|---|---|
| `RowChangesIT` counts two or three slots in place of one, and finds the sender in `pg_stat_replication`. | Yes. The spare is the second, and its renewal the third. Each test still ends with none. |
| `RowChangesIT` no longer alters a table directly, nor expects `status` to warn of it. | It was not. With row changes that is now a doubt, but this was the only test of the warning, which captures without them still need. A new test demands it there. The old one alters the table again, and demands no warning. |
| `SlotIT` ends senders in mid-stream, and sums or takes the greatest over its slots. | Stricter. The old course remains, and now also forbids a commit that comes twice. |
| `slices-blame-the-wal-level` also ends the guard. `clock-jump-drops-the-slot` and `paused-gateway-delays-a-shutdown` count only slots with a sender. | Yes. Only their set-up changed, and it still fails with no slot. |
| `slots-gateway-cannot-be-drained` | Only its comment changed. It and `clock-jump-drops-the-slot` must now pass. |
| `TransparencyIT` expects "committed inside" of a second capture. | Yes. A `CALL` alone must now make that gap. A capture with another gap no longer names this one. |
| `FootprintIT` and `AnalysisIT` wrap `xmin` in `coalesce`, and `system-columns.sql` adds a computed use. | Yes. A bare `xmin` is now a row's version. The script still has one and allows a single undecidable request, and the two `row-version` cases demand that a change is caught. |
| `SlicesIT` expects other words for a large object. | Yes. The exit code is the same, and the words are more exact. |
| `ChangesTest` runs with and without pairs, and no longer counts unnamed requests. | Stricter. No bound moved, and `OutputsTest` has that count. |
| `compare-says-why` scans four times the rows, with no parallel workers. | It was not. Its assertions are the same, but the slowdown to find is four times as large. The old size passed the one run that we finished, on overloaded cores. The case keeps its size, since it depends on the clock. `ChangesTest` now demands about the old slowdown, 25 times in 60 requests, from drawn times. |
| `LayersTest` takes its layers as arguments, and covers the packages within `postgres` and `store`. | Stricter. The modules have the same order. |
| `RowIndexTest` became `PartIndexTest`. `VisibilityHorizonsTest`, `WalDecoderIT`, `ProxyTest`, `ProxySessionTest`, `OutputsTest`, `DirectionsTest`, `StrictDatabase` and two scripts follow new signatures or words. | Yes. |

## A slower machine

On a 2.8 GHz Xeon, tests take 1.3 to 1.9 times their recorded durations. `abort-deletes-a-stopped-capture`, recorded at 315 s, met a case's limit of 400 s there
after 435 s of processor time. No assertion had failed. Raising the limit would have loosened every case. A second reader checked these two changes instead.

| Change | As strict? |
|---|---|
| Its forty races are two cases of twenty. Each delay still runs twice, with the same assertion. | For its promise, yes. But forty rounds now have 800 s in all, and no cluster sees more than twenty. |
| Earlier releases are built before the queue starts. `logs-of-earlier-releases-open` had taken 352 s with its build. | Yes. Only that build leaves the limit, as in any second run. |

## Since 48062bfb

A model that wrote none of these changes read each beside its old form.

| Change | As strict? |
|---|---|
| `killed-gateway-serves-unseen` must now pass, and checks both bounds of its gap. | Stricter. The first gap must also keep its end. |
| Proposed: `RandomWorkloadIT`'s wide rounds in turns switch autovacuum off, after a vacuum made one request undecidable. | No, so it was dropped. The test would have avoided an open bug, which `order-of-rows-picks-the-error` stages. |
| `gap-covers-the-transactions-that-it-cuts` overflows last. On overloaded cores that gap had outlasted its second transaction. | Yes. Its events and assertions are the same. |

## Since 08d7baf1

A model that wrote none of these changes read each beside its old form.

| Change | As strict? |
|---|---|
| Six `direct-*.sql` scripts use `\accept` on an upgrade, with `undecidable=0`. | **Not quite.** The old `consistent` was the bug. But `\accept` takes any other untested part too. Demand first that only the bypassed tables are named. |
| `prepared-statements-stall-the-start` became `EarlierStatementsTest`. | **Not quite.** Counting beats timing, but the test makes its own reader. Nothing shows that a gateway's sessions with different names share one, which was the bug. |
| `headroom-keeps-an-impossible-pace` became a test in `PaceSearchTest`. | **Not quite.** The bound is the same, but it never calls `Trial.of`, where the bug was. It passes with that line put back. |
| `slot-outlasts-absent-recorders` | Yes, once mended. It had given the slot 120 s more, and now has the original's bound of 90 s again. |
| `clone-is-topped-up` accepts bypassing writes after the upgrade. | Yes, once mended. The old verdict was the bug. It had accepted any table's writes, and now names three. |
| `no-superuser-memberships-changed.sql` expects `regressions` twice, and has two new replays. | Yes, once mended. The routine really fails. A lost role is again tested with no gained one beside it. |
| `direct-hides-nothing.sql`, `RowChangesIT`, `SlicesIT` and `upgraded-clone-without-a-superuser` accept bypassing writes on an upgrade. | Yes. The old verdict was the bug, and only the named tables pass. |
| `no-superuser-role-changed-by-argument.sql` expects `consistent`. | Stricter. The old doubt came from the escape to the URL's user. |
| `UndecidableReportIT` expects exit 4 of an inconclusive `report --accept`. | Yes. Exit 0 was the bug. |
| `ObjectsIT` demands that a take follow all four commits. The mutant `queue-freed-row` is deleted. | Yes. The two missing edges gave false regressions or no path. The mutant's code is gone. |
| `PlainQueryTest` is deleted. | Yes. Its shortcut is gone, and two cases demand that a read runs once. |
| `halt` stops a backend only while it waits, in four cases, `RowChangesIT` and `SetbacksIT`. | Yes. The same processes stand still for as long, with the same assertions. It fails if it cannot stop one. |
| `rolled-back-gateway-forgets-its-word` also pauses the other gateway. | Yes. That gateway would now mark the gap, and hide what is tested. |
| Four `.open` markers are gone, so their cases must pass. | Stricter. What is left of two has new marked cases. |
| `variants-left-out.txt` leaves out less. The runner checks markers more closely, and fails a case if a node died. | Stricter. |
| `failed-write-is-idle-in-transaction` lost a stray last line. | Yes. |
| `AcceptanceTest`, `OutputsTest`, `ProxyTest`, `ProxySessionTest`, `SessionOpeningTest`, `UnfencedCodeTest`, `PasswordsTest` and the cases' shared functions | Yes. Only signatures, output on failure, and more inputs. |
| `accented-statement-name-is-a-regression`, `deferred-audit-stores-commit` and `probe-fails-a-write-that-reads-its-sequence` | Stricter than as found: no undecidable request, or more inputs. |
| `uploads-kill-the-gateway` has 24 uploads that surely overlap. | Stricter than 12 that might. |
| `statement-caches-kill-the-gateway` has 48 sessions in 128 MiB. | Yes. That is more for the heap than 160 in 512 MiB. |
| Three cases became `code-defines-otherwise.sql`, `numbered-foreign-keys.sql` and `refresh-that-changed-no-row.sql`. | Stricter. Each demands one verdict, and its reason or count. |
| Three timed cases became `tenants-sequences-are-not-all-probed` and tests in `SamplingTest` and `ConflictsTest`. | Yes. Each pins the work that caused the time. |
| All other cases that were taken in | Yes. Their bodies are unchanged. |

## Checks that were made strict again

| Check | Now |
|---|---|
| `\expect quiet` allowed any number of undecidable requests, and any final state. | It needs a bound, and an equal state unless the script says otherwise. Most bounds are the statements that the script's doubt can reach. Those of `mend-odd-rows`, `mend-reach`, `stored-calls-unseen` and the other scripts with one client are what a run gave. |
| `queue-keeps-no-rechecked-lock.sql`, `queue-beside-a-writer.sql` | The first is `consistent` again. The second's earlier workload is back, as `queue-beside-a-slow-writer.sql`. |
| `everyday-work-forbids-no-cut` had moved its dynamic SQL away from the planted read. | Both earlier forms are back, and are expected to fail. |
| `reserved-block-uses-up-the-sequence` had gone from 0 undecidable requests to 12. | `reserved-block-is-in-doubt` demands 0, and is expected to fail. |
| Two cases had lost their time bounds, and one was never taken in. | They are `doubted-report-keeps-the-pace`, `queue-without-row-changes-waits-out-each-lock` and `upsert-that-updates-is-mended-for-an-unused-default`. |
| Six `direct-*.sql` scripts accepted any untested part. | Five first demand the parts of the bypassed tables. The sixth has none, and accepts nothing. |
| `PaceSearchTest` did not call `Trial.of`. | It does. |

## Changes that came with version 10 of the captures

An independent model-run reading compared each changed test with its earlier form.

| Change | As strict? |
|---|---|
| `waking-store-node-spoils-a-restore` no longer fails its set-up if the pause comes late. | **No.** It can now pass without meeting its fault. `MemoryStoreTest` pins the fence, but only in one store. Try again until the pause is in time. |
| `reset-without-the-right-to-set-config`, `set-config-ends-a-doubt-only-if-it-ran` and `setting-is-set-again-after-a-reset` have a plain role at the start. | **No.** The bounds are the same, and the role keeps the doubt tested. But their old workload now takes new code, and no case replays that on an unchanged server. Add the first's old form, with 0 undecidable requests. |
| `late-clock.sql` stands for `currval-after-a-mended-insert` and `doubtful-routines-setting-is-a-regression`. | **No.** Both had row changes. The script has none, so nothing is mended, and its role ends with the transaction. Take both cases in. |
| `stand-ins-beside-lost-rows.sql` stands for `skipped-row-in-a-nested-upsert-shifts-defaults` and `upsert-returns-what-it-made-of-a-default`. | **No.** It has only their neighbours. The upsert in a `WITH` is only in seeds that no test runs. No script has the plain `SET updated = excluded.created RETURNING *`. Take both cases in. |
| `many-slow-readers-kill-the-gateway` has 250 clients in 192 MiB. As found, it had 800 in 512 MiB. | **No.** That is less for the heap, and the larger form was not run on the fix. Its author saw the smaller one fail on the old code. |
| `last-releases-run-cannot-be-resumed` expects a refusal. As found, it demanded a verdict. | **No.** The run still cannot be resumed. The case does pin the refusal's advice, and that a new replay is `consistent`. |
| `damaged-unconfirmed-checkpoint-ends-a-run` pauses before its inserts, and waits for conditions. | Yes. It still needs a write that only one recorder has, damages it, and demands the same resume. |
| `_large-commits-meet-a-checkpoint`, which is run by hand, has commits of 3,000 rows for 5,300. | Yes. It needs commits that the store takes. The old size is refused, and the new is said to be just under the limit. |
| `\expect quiet` needs a bound, and an equal final state unless the script says otherwise. `queue-keeps-no-rechecked-lock.sql` is `consistent`. | Stricter. Counts are now patterns, but the old ones match only what they did. |
| Five `direct-*.sql` scripts first demand their untested parts, and a sixth accepts nothing. `identity-altered.sql` is `consistent`. `PaceSearchTest` calls `Trial.of`. | Stricter. |
| `restored-otherwise.sql` counts 2 mismatches for 3. | Yes. The invalid index is now restored. The count is exact, and the verdict and reasons are the same. |
| The markers of mended cases are gone. | Stricter. What is left of three has new marked cases, which demand the same failures. |
| The marker of `direct-reload-with-freeze-is-a-regression` expects `inconclusive`, and its reason. | Stricter. The case is the same, and a false `regressions` no longer passes as known. |
| `lost-minor-notice`, `other-address-in-pg-hba`, `unpaired-prepare-loses-its-set` and `plain-replay-passes-over-a-change` | Stricter. They have one verdict and its reason, or more checks. |
| More pairs for `ObjectsIT`, a seed, and more in `PlansTest`, `RunsTest`, `MemoryStoreTest` and `FingerprintIT`. New variants and workloads. CI also installs 14.12. | Stricter. Earlier seeds keep their workloads. |
| Other existing tests, and the stored captures of version 9 | Yes. Only signatures, comments and shared set-up changed. The captures were made anew by that version's release, and their export has the same shape but for three `snapshot_node` marks. |
| All other cases that were taken in under their names, and `doubted-report-keeps-the-pace` | Yes. Those that were known before have the same bodies. Newly found ones are the same or check more, but for some optional switches. |
| Eight cases became pairs in `objects-in-order.txt`: `analyze-in-a-function-is-not-ordered`, `default-takes-an-advisory-lock`, `delete-skipped-by-return-new-loses-its-order`, `equals-null-reads-nothing`, `skipped-insert-hides-its-triggers-write`, `subquery-takes-a-siblings-column`, `unique-index-that-names-no-column`, `unnest-in-values-counts-as-one-row`. | Yes. Each has a pair with its form of SQL. A pair demands the conflict in three kinds of capture, not a replay's verdict. |
| Ten cases of doubts became scripts. `rows-named-twice.sql`: `batch-update-names-a-row-twice`, `writing-function-in-a-joins-filter`. `rows-meet-one-row.sql`: `first-row-wins-in-a-trigger`, `last-row-wins-in-set-config`, `zipped-sets-are-a-regression`. `mend-chance-by-name.sql`: `caught-detail-shows-a-random-default`, `mend-misses-a-shuffle-by-name`, `mend-misses-chance-in-a-bound-cursor`. `loose-types.sql`: `numeric-domain-has-no-doubt`, `sum-of-distances-is-a-regression`. | Yes. Each form of SQL is there, with no mismatch allowed. The bounds are for whole scripts. The first-row insert is in a function there, and in a trigger in `DoubtRulesIT`. |
| Eight cases of stand-ins are covered otherwise. `stand-ins-keep-their-types.sql`: `array-nulls-off-spoils-a-given-default`, `empty-default-is-drawn-anew`, `stand-in-blocks-a-change-of-type`. `stand-ins-copied.sql`: `table-swap-meets-a-copied-stand-in`. `stand-ins-share-a-sequence.sql`: `two-columns-on-a-cached-sequence`. `stand-ins-beside-lost-rows.sql`: `unnest-in-values-loses-a-default`. Earlier cases: `computed-deallocate-is-a-regression`, `copy-into-partitions-swaps-its-keys`. | Yes. Five now demand `consistent`. The last two passed already, and have no script, only close cases. Every case of restores has a namesake. |

Afterwards the first case was made to try again until its pause is in time, the old form of the first `set_config` case came back as `reset-where-only-the-session-may-set-config`, and the four cases were taken in. The refusal stays: the changelog has always asked for runs to be finished before an upgrade.

A second independent model-run reading found those two mended cases as strict or stricter. It also read `ordering/index-function-writes-unseen`, which stands for the variants of `index-expression-writes.sql` without row changes. That is **not as strict**: it lacks their second replay, in which a changed function must never be `consistent`.

## Checks that were put back

| Check | Now |
|---|---|
| `GeneratedWorkloadIT`, as it was before 5d6339ad | Seeds 2 and 3 are back. Every seed's planted change must give `regressions`, and all but seed 3 have under 5% undecidable. All but those two have no taint. |
| Seeds 2 and 3 | That commit also changed the grammar, and they now have SQL that taints. Each may have only its one cause, which `ordering/trigger-adds-modulo` and `ordering/interleaved-keys-of-deleted-rows` show as expected failures. Seed 3 keeps the bound of 20%, since its lost keys gave from 0.5% to 3% by chance. |
| `prepared-statements-stall-the-start` | A test in `ProxySessionTest` starts a capture on a real worker with 80 sessions of different names, and bounds the bytes that all threads allocate by five readings of their 500 statements. |

## Changes that came with version 11 of the captures

An independent model-run reading compared each changed test with its earlier form, up to 7af7a597. It ran none.

| Change | As strict? |
|---|---|
| `code-made-behind-the-check-gets-a-readers-rights` has no marker. It expects the function to run as `pg_stat_scan_tables`, not as its owner, and opens its schema to all. | **No.** That is one of the URL's roles, and the old set-up is not raced. The case does race the start too, and now demands that the role cannot read a table or `pg_authid`. Race once without the grant. |
| `check-lists-every-obstacle` also grants `pg_stat_scan_tables`. It failed without. | Yes, once mended: it now demands that `check` advises that grant. The old grants no longer do for a start. |
| `index-expression-writes.sql+direct` may be skipped, since its write is now a gap. | Yes, once mended: `direct-write-under-a-writing-index` demands the gap. Its `+rows` variants are back. |
| `ResumingIT` no longer expects the note "never compared", which is gone. | Yes, once mended: new tests demand that such rows are written again, and the note that is left. |
| `lost-copy-data-is-a-regression` expects a refusal of a whole replay. | Stricter. A stretch must still be `inconclusive`, and all name the piece. |
| The promises' checker expects exit 4 after a crashed process of an unchanged test server. | Yes. The manual already said so. The reason must name the crash, and the other demands stay. |
| `upgrade-defines-otherwise.sql` and `code-defines-otherwise.sql` look for their old text in the report, not the reason. | Yes. The verdicts are the same, and they also demand a second untested part. |
| `ShardSampleTest` became `ShardChecksTest`. | Stricter. Every cached read must reach a shard. The test of the sample's thinning went with the sample. |
| `GeneratedWorkloadIT` and its rig | Stricter, with more seeds and tighter bounds. Earlier seeds keep their workloads. Only new kinds, from 200,000 on, allow more errors and doubts. |
| Eight other markers are gone. | Stricter. Their cases are the same but for comments. |
| `restored-later-edits.sql+no-superuser` is left out, and `hidden-code-of-tables.sql+direct` may be skipped. | Yes. Both scripts are new. |
| More in three cases of restores and clones, and in several Java tests. `BuiltinsIT` and a test of `FingerprintIT` run on 13 to 18. | Stricter. |
| `ReplayTest` expects `cancel`'s new advice. Clean-ups signal only their own processes. `salvage-ends-at-a-restart` has another message for the same wait. | Yes. Elsewhere only signatures, comments and recorded durations changed. |

Afterwards the first case was given that race. Its function must fail there, and never run as the URL's user.

## Changes since 79ff76b

A model that wrote none of them read each. It ran five cases.

| Change | Is it as strict? |
|---|---|
| `identity-copied-since-a-snapshot.sql` runs its `ALTER` under REPEATABLE READ, where a replay still remakes the sequence. | Not alone. Its old workload is kept as `identity-kept-since-a-snapshot.sql`, which must be `consistent`. A first copy of that overwrote another script, which the reader noticed. |
| `slower-half-is-a-fifth-slower` judges stored timings, and not the clock. | It keeps its limit and its marker, but no longer runs `compare`. |
| `code-made-behind-the-check-reads-the-catalogs` expects a refusal. | Yes, once mended: it also races a stop without the role. |
| `_upgrade-guide.sh` grants `pg_stat_scan_tables`, as the guide does. | Yes. |
| Cases whose markers are gone or have moved to narrower ones, and more checks in two scripts and two Java tests | Stricter. |
| The new `salvage-spans-a-crash-behind-a-pooler` waits 2 s between its crashes, after its control failed once. | It still tests its fix. That failure's cause is only inferred, and is a known issue with no test. |

The race that was added last above, and the narrowed wait of `cancel-ends-a-replay-that-prepares`, were read too, and are sound.

## Changes since 48cd55a

A model that wrote none of them read each, and ran none.

| Change | Is it as strict? |
|---|---|
| `compare-says-why` reads values from the JSON file, and demands that a pipe gets none. | Stricter. |
| `StoredPostgresCaptureIT` treats version 12 as an earlier order. | It asserts more, but the promise is weaker: a real break there is `inconclusive` until one clean run. The changelog says so. |
| A trigger's clock in `RowChangesIT` is wrapped in `coalesce`, so that it is still mended. | Yes. `mend-beside-chance.sql` needed the same. |
| `OrderingTest` compares more across thread counts, and only the blobs that the pass saved. | Stricter. |
| `report-with-accept-exits-0-on-regressions`, `SlicesIT`, `LayersTest`, `SlotIT`, `DoubtRulesIT`, and one marker that is gone | Stricter. |
| Cases run their commands in [warm JVMs](warm-commands.md). | No assertion changed. But a fault of the harness exits 1, which a bare `! r …` would accept, and a command that leaks threads only retires its JVM. The mutants were not run. |

These were changed after they failed. Another model read them.

| Change | Is it as strict? |
|---|---|
| The fault checker took a read's last try for its only one, and so failed a right order. It first let any try stand for each commit. | Not then: no single try had to fit all commits. It now demands one place for all of a read's order, unless no probe ordered those commits. That mending was not read again. |
| `edit-after-a-killed-adopt` ends all of `adopt`'s sessions. It had once ended one that had just done its last piece. | Yes. |
| `mend-beside-chance.sql` wraps its trigger's clock. It had not failed. | The same assertions. The bare clock beside a changed price has lost its count of mismatches. |
| `GeneratedWorkloadIT` has two more seeds. | Only additions. That of audits bounds the undecidable requests, and does not check the causes of taints. |
