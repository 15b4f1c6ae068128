# The floor of a replay on PostgreSQL

The target was a whole replay within 1.3 times its floor. **It is missed: hot-row takes 1.85 to 1.9 times, and no change that was tried closed the gap.**

## The floor

`bench/postgres-floor` takes the larger of two times.

- **The longest path.** It joins `graph` and `capture export`, and gives each read, write and writing commit the latency that a lone, direct client gets.
- **The server's processor time** while the replay's sessions are connected, over the machine's cores. That includes whatever the replay adds for the server,
  so a log of all statements was counted for hot-row. Each of the 1,628 commits had one `BEGIN`, and no savepoint or clock was among the frequent statements.

The latencies took three tries. A lone client on idle cores got 190 to 430 µs for a read, most of it for waking a virtual core, which would have flattered the replay.
With client and server on one core, `pgbench -r` once gave 1 µs for a write. Whole runs of one statement each give 28 to 57 µs for a read,
50 to 83 for a write, and 134 to 243 more for its commit.

All figures are from virtual machines of 8 AMD EPYC cores that held the server and Reprise, with PostgreSQL 15 and syncs on. Their hosts were busy: the same replay
took 49 to 94 s, while its ratio to the floor stayed within 1.85 to 2.09. Some runs lost several seconds to steal, and one machine that lost half its time was discarded.
hot-row had 600 sessions on 400 tables of 2,500 rows, and the others 64 sessions. A *first* replay is one on newly started nodes.

| Workload | Requests | Path, s | Processors, s | First replay over its floor | Second |
|---|---|---|---|---|---|
| hot-row | 1,772,000 | 0.7 | 27, 32 | 1.85, 1.89 | |
| hot-row | 336,000 | 0.14 | 7.0 to 10.0 | 2.36, 2.38, 2.31 | 1.72, 1.69, 1.67 |
| `read-only`, prepared | 1,600,000 | 0.7 | 3.9 to 4.5 | 3.56, 3.60, 3.56 | 2.46, 2.40, 2.53 |
| `light`, prepared | 450,000 | 0.7 | 2.2 to 4.0 | 2.94, 2.98, 3.21 | 2.21, 2.28, 2.31 |
| `tpcb` | 109,000 | 0.5 | 2.5 to 3.1 | 3.75, 3.88, 3.80 | 2.58, 2.49, 2.53 |
| `contended`, prepared, on slightly earlier code | 192,000 | 1.8 | 2.7 to 3.6 | 4.83, 4.69, 4.66 | 3.33, 3.48, 3.21 |

## Where the rest goes

The faster long replay had 396 s of cores. The server took 214, the two gateways 78 and the other nodes 14, and 61 were idle. The remaining 29 were not attributed.
So on a machine that it shares, Reprise's own time already makes 1.43 times the floor. A server on a machine of its own was not measured.

- **The gateways' time is mostly not the replay's logic.** In a second replay of `tpcb`, 35% of a gateway's samples were in system calls, polling included, and 23% in the compiler.
  Sending a step took 8%, and reading its replies 6%.
- **A first replay spends about 20 s more of processor time in the gateways,** whatever its length. That is most of the gap of the short ones.
- **On a chain, the server is slower than for a lone client.** A contended update took 850 to 1,000 µs at the median, against 330 alone. The likely causes are a wait for another
  commit's sync and the waking of idle cores. They were not measured apart.

## What was tried

Runs alternate, and each cell lists them in order.

| Change | Measured on | Without | With | Outcome |
|---|---|---|---|---|
| No polling in the test gateways | hot-row, second replay, s | 16.8, 15.9, 17.7 | 15.1, 15.6, 14.7 | Left on: it gains here, |
| | `contended`, second replay, s | 7.9, 9.0, 9.5 | 9.8, 9.1, 12.9, with steal | and loses here. |
| One gateway | `contended`, second replay, over the floor | 3.33, 3.48, 3.21 | 2.90, 2.76, 2.93 | Two stay. One saves the notices and a warm-up, |
| | long hot-row, over the floor | 1.87, 2.09 | 2.18 | but left a third of the cores idle here. |
| Four gateways | `contended`, second replay, over the floor | 3.33, 3.48, 3.21 | 4.22, 4.11, 4.18 | Worse. |
| | long hot-row, over the floor | 1.87, 2.09 | 1.94 | No gain. |
| Only the quick compiler in the test gateways | `tpcb`, first replay, s | 12.8, 13.5, 10.9 | 10.4, 9.4 | Rejected. It shortens the warm-up, |
| | hot-row, second replay, s | 16.5, 15.7 | 18.3, 18.1 | and slows a long replay. |
| 128 steps in a turn of the gate, not 12 | `read-only`, second replay, over the floor | 2.58, 2.49 | 2.18, 2.43 | It led to the next. |
| A step that was sent ahead does not count against the turn | `read-only`, second replay, over the floor | 2.46, 2.40, 2.53 | 2.21, 2.20, 2.19 | Not kept. It gains a tenth here, |
| | `light` and `tpcb` | as above | 2.28, 2.45, 2.28 and 2.65, 2.50, 2.56 | nothing here, |
| | long hot-row, over the floor | 1.89, 1.85 | 1.94 with steal, 1.90 | and may lose on the main workload. |
| No trigger for other people's writes | one update, µs | 43.1, 39.5, 41.0 | 39.5, 38.3, 37.5 | It stays. A request of hot-row costs the server over 120. |
| `BEGIN` and `COMMIT` prepared | the pair, µs | 65.8, 65.1, 57.3 | 61.9, 60.0, 55.1 | Not built, for the same reason. |

None was committed. The last of the gate's is one line, `stepsLeft++` beside `session.ahead--` in `Scheduler`, and deserves longer runs on a quiet host.

Mending's savepoints and the replanning after applied rows were not measured, since these workloads have neither. Leaving `session_replication_role` on would spare the
replanning, but is safe only in a session that runs no client's statement.

## Each statement in its client's form

Two shortcuts sent another protocol than the client's. An unnamed statement without parameters went as a simple query, and a simple query that opened a transaction went as extended
messages. A trigger that looks at `pg_cursors` can tell, which is how `protocol-forms.sql` tests it. The capture now has a flag for the first, and the second gets a Sync after its `BEGIN`.
Second replays of `tpcb` took 8.1, 7.6 and 7.9 s before, and 7.1, 8.0 and 7.1 s after. A simple query that needs a clock, given values or a savepoint still goes as extended messages,
because those must share its transaction, and be skipped with it after an error.

## Which of the three set the pace

The report called every one of these runs `database`. The table gives the mean number of requests in each state, the share of the run that the critical path takes at the
mean latency, and the mean latency over the statements' 1st percentiles.

| Workload | In the database | Ready, and not yet sent | Path's share | Slowdown | Now |
|---|---|---|---|---|---|
| `contended` | 9 to 12 | 1 to 4 | 0.67 to 0.88 | 2.8 to 4.2 | `graph` |
| `tpcb` | 18 to 24 | 2 to 5 | 0.77 to 0.98 | 5.1 to 9.4 | `graph` |
| `light` | 84, 96 | 8, 18 | 1.4, 1.6 | 4.8, 8.2 | `database` |
| `read-only` | 83, 88 | 48, 50 | 1.3, 1.4 | 8.8, 8.9 | `replayer` |
| long hot-row, one, two and four gateways | 26, 52, 71 | 264, 201, 136 | 0.23, 0.47, 0.64 | 6.5, 13, 22 | `replayer` |

Batched requests each count a whole latency, so 64 sessions can show more than 64. The first rule looked at the path's share alone, and was wrong twice.
It called a read-only run with saturated gateways `database`, since a reply that waits for the loop counts as the server's time, and a step that waits behind more urgent ones
as the graph's. And it called hot-row on full cores `graph`, since queues make any chain long. Hence the tests of ready time and of the slowdown.

The thresholds were fitted to these runs, and the margins are narrow: with the change to the turn, read-only runs said `database` while the gateways were still mostly busy. Counting a loop's busy time would be a better test for the replayer.
The store keeps the old rule, because its engine and its replayer share their loops.

## The stop and the plan

One run each, on two machines: hot-row of 373,000 requests stopped in 11.8 s and was planned in 3.8 s, and 1,772,000 took 24.9 s and 6.8 s. Nothing grew faster than the capture at these
sizes. The difference is 11.5 s for a million requests, which extrapolates to 35 minutes for 180 million and misses the target of 5. Both sizes are small enough for warm-up to count in that.
