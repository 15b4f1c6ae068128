# What recording costs PostgreSQL's clients

## The problem

Through one recording gateway pgbench reached 44 to 66% of PgBouncer's throughput. The gateway was one thread, and that thread was full.
About two thirds of its time is in the kernel, so tuning the Java could gain a third at most. A sampling profile was too sparse to name a
hot spot. What counts is the number of threads, and of system calls a statement.

Unless it says otherwise, each figure is from 5 s of 32 pgbench clients, on a virtual machine of 8 cores that also ran the server and pgbench.
That machine is noisy: the same idle gateway gave 52,600 to 111,300 transactions a second.

## More threads

Sessions share nothing but the hold, the clock and the stream. The main loop accepts a client, and then moves its socket to the worker with the
fewest sessions. Workers hand their records to the main loop every 20 ms, with their horizon, so a gateway still has one stream and the
ordering pass is unchanged. A stream for each worker would have saved that hand-over, but multiplied the buffers and the seals that a stop needs.

| Transactions a second, one run each | Before | 1 worker | 2 | 4 | Direct |
|---|---|---|---|---|---|
| `select-only`, idle | 36,300 | 40,400 | 56,000 | 99,000 | 126,900 |
| `select-only`, recording | 19,500 | 17,500 | 27,300 | 49,800 | |
| `tpcb-like`, recording | 4,500 | 5,000 | 6,800 | 6,400 | 10,000 |

The run with two workers had the profiler on.

**A bug that this made.** At first (bbb8306) each worker kept its own bound on the server's clock. `PgbenchIT` then gave a false regression: an
update that had failed with 40001 met a lock in the replay. No probe can follow a failure, so its end is dated by that bound, and the likely cause is that a worker with a looser
one put it before the commit that it had waited for. Workers now share one bound, as the sessions of a gateway did before, and it has not come back.

## One round trip for a read

A READ COMMITTED query took two round trips and three probes: probe, Bind, probe, and only then Execute and a probe.

| Option | Outcome |
|---|---|
| Run an autocommit read under REPEATABLE READ | Rejected on paper. It takes its snapshot before it waits for a table lock, so after a `TRUNCATE` or a rewrite the client would see an empty table. |
| Execute at once, and accept an unknown snapshot | Rejected on paper. The prototype had a relevant commit in 0.003 to 0.13% of point reads' brackets, and one undecidable request makes a run inconclusive. |
| Let the second probe fail if the snapshots differ | Rejected on paper: an error in production's log for each miss, and a failed transaction inside a block. |
| Execute at once, and run again on a miss | Built. |

The probes' replies come before the row, so a miss is known in time and nothing is buffered. Running twice is harmless only for a query that is
brief and has no effect. A rule by past durations would now and then run a slow query twice, so the rule is by form: one plain table, a whole
unique key, no function. Such a read also needs no third probe. Scans and joins take two round trips as before.

## Polling

Busy loops polled for 500 µs before they slept, which pays on a replay's critical path. With four workers it took three cores at a light load and
gave no throughput, so a production gateway in front of PostgreSQL now sleeps.

| Recording, median (range) of three | Four workers | and one round trip | and no polling |
|---|---|---|---|
| `select-only`, prepared | 47,400 (35,200 to 55,700) | 81,100 (66,000 to 97,100) | 90,900 (85,400 to 95,100) |
| `select-only`, simple | 38,600 (31,700 to 45,400) | 54,500 (46,100 to 62,400) | 58,700 (57,100 to 73,000) |
| nine of those to one `simple-update` | 34,800 (27,900 to 36,800) | 46,400 (45,200 to 52,600) | 44,100 (43,900 to 56,500) |
| `tpcb-like` | 6,100 (4,700 to 8,000) | 6,300 (6,200 to 8,000) | 6,900 (5,800 to 9,000) |
| Gateway's µs a prepared read: user, kernel | 15, 35 | 11, 19 | 9, 17 |
| Gateway's cores at 10,000 reads a second | 3.0 | 2.9 | 0.7 |
| Mean latency there, in ms | 0.37 (0.33 to 0.72) | 0.29 (0.26 to 0.35) | 0.33 (0.26 to 0.44) |

## The result

`bench/postgres cost --seconds 5 --clients 32 --rounds 1` on 32 idle cores, the two commits in turn, three times each.
[Another entry](postgres-figures-up-to-48cd55a3.md#recording) has the newer commit's other rows.

| Median (range) | f1a6460 | 53f002c | PgBouncer |
|---|---|---|---|
| `select-only`, idle | 30,200 (27,000 to 31,600) | 92,800 (89,700 to 99,700) | 32,600 |
| `select-only`, recording | 13,900 (13,700 to 14,900) | 76,300 (75,800 to 82,600) | |
| its p99 in ms | 4.05 | 0.84 | 1.47 |
| `tpcb-like`, idle | 4,000 (3,500 to 4,100) | 7,900 (7,800 to 8,600) | 4,100 |
| `tpcb-like`, recording | 2,900 (2,800 to 3,000) | 6,800 (6,600 to 7,000) | |
| its p99 in ms | 23.2 | 12.3 | 15.0 |

That is eight threads against PgBouncer's one. One worker was not timed against it, and is probably still slower while it records.

Seven captures through two gateways, of 1,156,750 requests in all, replayed with no mismatch and nothing undecidable. They had all three protocol modes,
both isolation levels, and key reads of 20 rows that other clients were updating.

What is left is the server's work for two probes a statement. A simple query pays for a third, ahead of its Parse.
