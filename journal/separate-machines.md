# Speed and faults on separate machines

## The problem

On loopback a hop costs microseconds, a partition is only a pause, and a killed process keeps its page cache. Two questions
need real machines. Does a replay fit in three hours when every hop costs half a millisecond? Do the promises hold when
packets and unsynced writes are really lost?

## The machines

AMD EPYC virtual machines with 4 GiB a core, joined by tunnels that use their own cores, on hosts shared with others. Each
was set up from the archive as docs/guides/operations.md says: `cluster.toml`, `reprise certs`, TLS, and `reprise up` on each.

| Measured when idle, 500 times | p50 | p99 |
|---|---|---|
| TCP round trip of 50 bytes, 26 pairs of machines | 0.70 to 1.06 ms | 1.2 to 5.2 ms |
| 200 bytes and `fdatasync`, 28 machines | 0.07 to 0.11 ms | 0.15 to 1.2 ms |

That sync is faster than many real disks', and a commit on the critical path pays for one. The round trip drifted: later in
the hour some pairs measured 1.3 to 1.4 ms.

A commit marked with a star was run as it stood before its last rebase.

## Replay

Three recorders (2 cores each), three test store nodes (4 cores each) and the test gateways had a machine each. Two planners,
two agents and the command shared one of 8 cores. Every figure is one run.

### How many test gateways

hot-write, 500,000 requests, a critical path of 15,836 steps, cold JVMs, 4 cores a gateway, at 1044fbe.

| Gateways | Seconds | A step |
|---|---|---|
| **1** | 25.4 | 1.61 ms |
| 2 | 29.6 | 1.87 ms |
| 4 | 30.7 | 1.94 ms |

With one gateway no notice crosses the network, and its loop still has room at these rates. The long runs use one.

### The reference workloads

All were consistent, with no mismatch and an equal final state.

| Workload | Requests | Plan | Critical path | Replay | A step | At 180 million |
|---|---|---|---|---|---|---|
| hot-row | 180 million | 137 s | 1,709,219 | 3,484 s | 2.04 ms | 58 min, measured |
| hot-table | 18 million | 17 s | 336,287 | 562 s | 1.67 ms | 1 h 34 min, extrapolated |
| hot-write | 18 million | 17 s | 577,109 | 751 s | 1.30 ms | 2 h 05 min, extrapolated |

hot-write may take 1.9 ms a step, so it has about 0.6 ms to spare. A step costs about one and a half round trips. If
that scales, machines more than about 1.3 ms apart miss the three hours.

The two smaller runs are at 1044fbe. hot-row began there too. After 14.3 million requests it was interrupted, all nodes were
restarted at a6c1356 (G1 for ZGC), and `--resume` finished it. The time is the sum of both parts. Its rate was about 60,000 a
second for 25 minutes, and then 38,000 to 52,000. In the slow part the round trip had risen and the sequencer's machine showed
8% stolen time, while heaps stayed under a quarter full. That points to the hosts, and does not prove it.

## Live capture

`reprise load --workload hot-row` made 6,000 TLS connections from one machine to two production gateways (8 cores each), in
front of three store nodes, with three recorders.

At 1044fbe, ten minutes at 24,993 requests/s gave a complete capture of 14,996,420 requests, at 20.2 bytes a request per
copy without rows and 30.3 with them. One recorder was killed for 80 s, and caught up 2.3 s after it began to serve again.
`capture verify` found three copies of every part. The replay took 185 s and was consistent.

Runs without and with a capture alternated: 40 s at 25,000 requests/s for latency, and 20 s at more than the cluster can take
for the peak.

| | Without | With |
|---|---|---|
| p50 at 09722b1\* (G1) | 2.57, 2.62, 2.88 ms | 2.80, 2.82, 2.92 ms |
| p99 at 09722b1\* | 8.4, 8.4, 9.7 ms | 14.2, 9.8, 9.1 ms |
| Peak at 09722b1\* | 56,700, 57,100, 61,800 /s | 58,800, 57,700, 54,200 /s |
| p99 at 1044fbe (ZGC) | 134.7, 10.3, 10.9 ms | 11.0, 74.3, 10.1 ms |
| Peak at 1044fbe | 50,100, 51,800, 49,400 /s | 50,600, 45,000, 47,800 /s |

These do not show that capture adds under 0.2 ms at p99, or costs at most 3% of the peak. The median p99 rose by 1.4 ms. The
mean peak fell by 2.8% with G1 and 5.3% with ZGC. Runs of one kind differ by more than either target, so the test cannot
settle them. At the peak each gateway's one loop was full, and the load machine's tunnel nearly so.

## Faults

The store's rounds used 18 machines: three recorders, three production and four test store nodes, two gateways a side, three
machines with a planner and an agent, and one for clients and commands. PostgreSQL's used 9, with two servers of version 15.

`reprise.faults.processes.DriverMain` ran 48 JDBC clients, captured them for 60 s, built the plan ten times with 1 to 32
workers, and replayed it at speed 1, resuming whenever the command was killed. On the store it then replayed with a planted
bug, once under faults and once without. The history checker judged all the records.

Two sources of faults overlapped. One cut the network, both ways or one way, and cut power, which drops unsynced writes. The
other ran on each machine from a seed: kills, pauses of up to 8.5 s, and clock jumps of 2 s to 2 days either way. One disk of
each replicated group could also be wiped, put back to an old copy, or have a byte flipped.

| Round | Commit | Besides those faults | Requests | Result |
|---|---|---|---|---|
| Store 1 | 09722b1\* | Power loss of all recorders. A slip in the fault script left out nodes' kills and pauses until the replays. | 162,058 | Kept. `stale-read`: 52,141 mismatches with and without faults |
| Store 2 | 6579f93 | Power loss of each whole tier, and of a production gateway during a first capture | 105,076 | Kept. The first capture had a gap, and plan and replay exited 3. `lost-write`: 19,913 both times |
| Store 3 | 398f001 | A recorder's machine destroyed across the stop and replaced; full and slow disks; lost and reordered packets; power loss of all that a replay uses, twice | 117,683 | Kept, after the clock mapping below was corrected. `phantom`: 6,176 both times |
| Agents | 3099b2f | Only agents' machines: paused, cut off or powered off every 10 s | 106,263 | Kept. Longest stall 303 and 152 ms in two replays |
| PostgreSQL 1 | before 2047231 | Production gateways paused across the stop | | **Two bugs**, below |
| PostgreSQL 2 | 2047231's fix on 5df53a9 | The same seed, and gateways cut off from recorders and from their server | 83,417 | Kept, with 1 undecidable. In a further run, power loss of a test gateway gave `inconclusive` and no mismatch |
| Store 4 | eb4d7f6 | Power loss of whole tiers, and of all that a replay uses | 72,146 | Kept. `stale-read`: 22,254 both times, but the faults had nearly ended before that replay |
| PostgreSQL 3 | eb4d7f6 | A 25 s capture, four builds, and a replay flat out | 52,328 | Kept, with 1 undecidable |
| Store 5 | 147e609 | As store 4, with another seed | 91,579 | Kept. `lost-write`: 17,759 both times |
| PostgreSQL 4 | 147e609 | As PostgreSQL 3, with another seed | 58,813 | Kept |

With test gateways, the test store or the coordinator failing, stalls reached 14.6 s. On PostgreSQL the servers were never
stopped, and the gateways were paused and cut off but kept their clocks.

The PostgreSQL captures are very contended: the first complete one has a critical path of 61,296 steps. Its replay ran at about 450 requests/s where
production ran at 1,400.

### Clocks

The checker compares times from three machines, whose wall clocks were among the faults. So the driver was built to record
the monotonic clock, and the test gateways' times were mapped onto the driver's by UDP probes. The checker was allowed no skew.
As a control, one gateway's records were shifted: by 2 ms in store round 1, and by 0.7 ms each way in round 5. Each time it
reported requests that started before their predecessors ended. A probe fixes an offset only to half a round trip, so across
gateways these rounds say nothing of a start that is less than about half a millisecond early. Within a gateway they are exact.

Round 3 first reported two such requests, early by 15 and 26 µs. The mapping was at fault. It interpolated between probes
with a round trip under 1.2 ms, had found none for that gateway in the last 45 s, and so missed about 0.4 ms of drift, which the
slower probes of that moment show. The clocks drift steadily (8.5 and -14.1 ppm), so the mapping became one fitted line, with
residuals under 0.18 ms. By it the first of them starts 0.4 ms after its predecessor, which is one hop, and also about the
mapping's own uncertainty. The same records were judged again, and the faults were not run again. Rounds 1 and 2 had passed
under the first mapping.

## What was found

| Fault | Cause | Fix |
|---|---|---|
| Default clients could not log in to PostgreSQL with TLS and SCRAM | Channel binding needs the server's certificate on the gateway, and the set-up steps did not say so. | A step in docs/guides/operations.md |
| A gateway paused for 7 s across `capture stop` cost the whole PostgreSQL capture | The stop gave up after one connection timeout. | It waits 30 s for a gateway that has not sealed (2047231). |
| That gateway then recorded for ever, and every later `capture start` failed | Only the stop's one message ended a recording. | A recording gateway asks the recorders every 2 s whether its capture has ended (2047231). |

## Simulation seeds

The same machines ran the simulation, 10,000 seeds a minute on 42 cores.

| Commit | Seeds | Failed |
|---|---|---|
| 398f001 | 200001 to 210000 | 9: a paused restore's late loads overwrote a run (202267), five with unstable first causes, and three that passed the test's limit for a hang |
| 3099b2f | the same | none, with the first two kinds fixed and that limit replaced (see changed-checks.md) |
| 3099b2f | 300001 to 310000 | 307431: a late restore just before the final comparison |
| eb4d7f6 | 100001 to 110000, 400001 to 410000, 500001 to 510000 | 401734, as 307431; 101076; 400809 |
| 147e609 | 600001 to 610000 | 607743 |

At 147e609 the seeds 307431 and 401734 pass, and three still fail. Each costs time, and none gave a wrong verdict.

- 101076: an agent that restarted and was then cut off one way stalled a replay for 3.2 s, against the promised 2.
- 400809 and 607743: a paced replay did not end in five minutes. In both, a store node's clock jumped, the sequencer changed, and
  a gateway only then began to record. A window's age then rests on wall clocks, so its requests are probably due far in the
  future. That cause was read from the logs and the code.

Both were fixed later: see [lost-or-busy.md](lost-or-busy.md) and [window-age.md](window-age.md).
