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

## Rightly changed, but looser than it need be

| Change | Why it had to change | No longer caught | To close it |
|---|---|---|---|
| A capture without one disk (b5c15d5) | The promise is about requests, not the progress note. | Decoding the blocks is stricter, but it compares totals and counts unconfirmed blocks, so one of those can hide a lost confirmed one. The mutants were last recorded at 6579f93, before this change. | Compare by stream, and run `tools/break-promises` again. |
| A commit that was settled late (24a64bc) | The product records it as changed rows. | Its session is not checked to be one apart. The allowance covers every unknown outcome, a dropped connection's too. Missing statements, a second commit and a commit that had no effect still fail. | Demand a session that no connection has. |
| `PlanFaultTest` (2e2c700) | A finished plan is not synced, so a power loss may take parts. | No fault of any kind begins between the last task and publication, though only lost data needed excusing. The simulation strikes there by chance, and its seed 60 found a lost part that reports did not rebuild. The first version was never committed. | Go on with kills, pauses, partitions and restarts of the command. |
| Auxiliary steps on PostgreSQL (5d73dfe) | An earlier step may take the snapshot. | A commit that was seen must precede the opener, and one that was missed must follow the first step. Each is the laxer end, so a missing order against the step that really takes the snapshot shows only if a replay loses the race. | Record which step takes it, and use that for both. |
| Undecidable requests (5d73dfe) | The product does not promise their answers. | The checker believes the product's marks, and leaves the 0.1% to the product's verdict. Final rows are still checked. | Count differing answers in the checker. |
| A repeated `capture start` (5d73dfe) | A killed start may have succeeded. | Any exit code passes if the capture is recording, even if no start was killed. | Demand exit 2, after a kill. |
| `SizingTest` (e96245c), not a fault test | The planners' heaps went from 12 to 8 GiB on purpose. | The range is 8 to 12 GiB inclusive, so the old default passes too. | Demand the larger of 8 GiB and 384 MiB a planner. |

## Weaker

**The soak on real processes (5d73dfe).** No command can finish if it is killed faster than it starts, so the faults had to
end at some time. That alone would have done. The 8 s of peace also means that no command is struck again while it takes up
its predecessor's work, which only the simulation's faults now reach at random. The same commit cut the chunk counts from
7, 50 and 200 to 7, 30 and 100, and the builds under faults from four to two. It added lost recorder disks during planning,
faults of the command during a capture, and pauses of PostgreSQL's test gateways.

**The stall limit on real processes** is skipped when it is missed on an overloaded machine, so there it cannot fail. The
simulation has no such escape.

## The clocks of separate machines

The old mapping could not support its finding: 15 and 26 µs are far below what a probe can resolve, and it had no probe for
45 s. The new one fits a line to the fastest probe of each 10 s, takes nothing from the records that it judges, and allows
no skew. So it is a fair replacement.

But a probe fixes an offset only to within half its round trip, 0.35 ms or more, and residuals do not show a steady
asymmetry. The two requests' margin of 0.4 ms is of that size, and the control shifted by 2 ms. So those runs show that no
request started 2 ms early across gateways, and give no evidence of less. They do not prove the order of those two. On
one machine and in the simulation there is one clock.

The script is not in the repository. The review read its final version, and neither the earlier one nor the probes.
