# What a gateway did to production

The manual listed exceptions to "clients get what they would get directly". Several were harm, and others were not listed. `UnnoticedIT`, `ProbesIT` and `LargeRepliesIT` test them.

## The stall after the start

At 6,000 sessions a start logged a pause of 78 ms, and clients then waited 8 s. Each old session ran its state probe ahead of its first statement. That probe read
`pg_locks`, which walks every server process under locks that all sessions need, so the total was quadratic. It also read `pg_settings` with cold caches.

| Option | Outcome |
|---|---|
| Let only a few probes run at once | Rejected on paper. The work stays on the clients' path, as a queue. |
| Follow each session's `SET`s from its text, and ask nobody | Rejected on paper. It must model rollbacks, `RESET` and every spelling that drivers use, and a mistake changes a verdict. |
| Ask ahead of the hold, one session at a time | Built. An answer stands until the session runs a statement that names something which may change its state. Such a session is asked again, as before. |

Advisory locks are taken by ordinary queries, so the command reads `pg_locks` once, inside the hold.

With that, the worst second still had a p99 of 221 ms against 11 ms before it (1,000 sessions, a loaded machine, one run). The code that records had never run in that gateway.
So a session that has been asked now joins a recording that keeps nothing, and the code is compiled under a load that rises gradually.

`bench/postgres pause --clients 6000 --seconds 3` sends 25,000 requests a second through two gateways. The server, the clients and Reprise shared 32 cores. Latencies are
of whole transactions, from when they were due. Median (range) of three, in ms:

| | p99 from the command on | p99 of the worst second | Longest |
|---|---|---|---|
| 69c59b6 | 3,980 (3,681 to 6,559) | 4,319 (3,860 to 6,868) | 4,587 (4,221 to 7,156) |
| "Rehearse the recording while sessions are surveyed" | 101 (97 to 179) | 209 (208 to 287) | 299 (241 to 369) |

The goal is a p99 of 50 ms, and that missed it. In four of those six runs the load had not settled before the command, with a p99 of 132 ms or more. In two of the three later runs the worst second was the third, about when
the survey begins and every worker first needs the JSON library. The main loop now loads that ahead. After that change, one run of 2,000 sessions at 8,000 requests a second on a shared machine gave a p99 of 25 ms, and 57 ms in the worst second.

At 6,000, with a settled load, that gave 64 and 66 ms. The slow seconds were the survey's and not the hold's: the compiler was busy, and direct clients slowed too. One run of each, with `--seconds 3` and 30 direct clients beside them:

| Option | p99 | Worst second |
|---|---|---|
| As it was (its load settled late) | 74 | 121 |
| Only the first compiler, which costs the workers three quarters more processor time while recording | 45 | 109 |
| Ask the first sessions far apart, and rest twice as long (kept) | 22 | 47 |
| The same, with fewer compiler threads and a heap touched ahead | 27 | 65 |

Young collections of 15 to 50 ms remain while the sessions' new state is copied. The guard's loop and the trial restore were not measured apart.

`bench/postgres pause --clients 6000 --seconds 6`, on 32 quiet cores. Before the command the p99 was 5 to 6 ms.

| | Runs | p99 from the command on | p99 of the worst second | Longest | `capture start` |
|---|---|---|---|---|---|
| 69c59b6 | 1 | 4,554 ms | 4,907 ms | 5,084 ms | 5.7 s |
| Now | 3 | 37 ms (20 to 44) | 61 ms (35 to 73) | 94 ms (65 to 101) | 11.7 s (11.3 to 12.1) |

That meets the target, a p99 of 50 ms, from the command until 6 s after its end. Single seconds can still exceed it.

## Retries under SERIALIZABLE

The probes read no table, so they take no predicate locks. The cause is time. A NewOrder fails if a Payment commits on its
warehouse while it is open, and its retry is just as long, so failures grow faster than its length. READ COMMITTED pays the same time, but waits where SERIALIZABLE fails.

BenchBase's TPC-C at 150 transactions a second, with 8 terminals on 2 warehouses, on a loaded machine and one run of 10 s each, before any change:

| Path | NewOrder's median | Its retries | Completed |
|---|---|---|---|
| Direct | 4.4 ms | 363 | 602 |
| Idle gateway | 7.7 ms | 497 | 607 |
| Recording | 15.4 ms | 904 | 460 |

NewOrder ends with two batches, which a recording gateway sent one statement at a time. They now go together: if one fails, the server skips the rest with their probes.
Their replies come in one piece, so each one's time is taken from the server's clock in the probes.

`bench/postgres retries --clients 16 --rate 10000 --seconds 3 --levels serializable` has about 600 new orders a run. Median (range) of three, on 32 cores:

| Path | Retries at 69c59b6 | Retries now | Mean ms at 69c59b6 | Mean ms now |
|---|---|---|---|---|
| Direct | 20 (18 to 23) | 22 (13 to 34) | 4.3 | 4.6 |
| Idle gateway | 53 (44 to 200) | 45 (35 to 88) | 10.9 | 11.2 |
| Recording | 99 (87 to 132) | 76 (57 to 76) | 20.6 | 15.5 |

Retries follow the length on every path, which supports that cause. Recording still triples them against a direct connection, and about half of that is the gateway's extra hop.
`ProbesIT` shows that a recorded transaction has the same locks, predicate locks, ID and moment of its snapshot as a direct one, read-only or not.

`taskset -c 0-3 bench/postgres retries --clients 16 --rate 0 --seconds 3` saturates four cores with the server, the clients and Reprise. New orders completed, median (range) of three:

| Level | Direct | Idle gateway | Recording | Its share of direct | Recording at 69c59b6 |
|---|---|---|---|---|---|
| READ COMMITTED | 3,611 (3,297 to 3,700) | 1,722 (1,666 to 1,866) | 1,307 (1,193 to 1,334) | 36% | 1,091 (980 to 1,183) |
| REPEATABLE READ | 3,613 (3,573 to 3,725) | 2,039 (2,024 to 2,047) | 1,406 (1,278 to 1,442) | 39% | 1,114 (1,052 to 1,118) |
| SERIALIZABLE | 2,653 (2,638 to 2,859) | 1,448 (1,376 to 1,637) | 1,226 (1,106 to 1,226) | 46% | 863 (850 to 915) |

Here SERIALIZABLE loses no more than the other levels, and most of the loss is the extra hop. It retried 42 times for 100 completions while recording, and 32 times directly.
The two builds ran at the same time, on different cores. This workload does not show the reported fall of nine tenths at 69c59b6 either, and BenchBase was not run again.

## Cancels

The server drops a cancel that comes while it waits for a message, and a gateway that sends a query in parts makes it wait about half the time.

| Option | Outcome |
|---|---|
| Repeat the cancel until an error comes | Rejected on paper. Each try forks a server process, few hit when the round trip is long, and a late one hits the next query. |
| Send nothing until the server has had it, and fail the next part if it hit nothing | Built. The failure is a real error on the server, so the transaction is in the state that a cancel leaves. |

A load balancer may send the cancel to another gateway, so gateways ask each other whose session it is. `pg_cancel_backend` never passes a gateway as a cancel, and can still miss.
The server discards that signal while it waits for a message, and leaves no trace. Only an unsplit Query has no such waits, and then no probe can tell its statements' snapshots. On a loaded machine, the first
call ended a query of 1 ms statements 9 times of 15, and one of 50 ms statements 14 times. None needed more than three calls. Directly, the first always did.

## A client that leaves

The gateway now passes the end of the client's output on, as a half-close. It cannot do that while it has parts of a query left to send, and without
`client_connection_check_interval` those must still run. So it reads that setting once for each session, and ends the output after that interval.

## The syntax check

Parse of a whole query fails on purpose, and the server logs a failed statement. Blanking the values ends the leak, but leaves an error for each form. Parse checks only the syntax of
`CREATE PROCEDURE … BEGIN ATOMIC`, whose body takes any statement but `BEGIN` and `END`, so from PostgreSQL 14 on there is no error at all. Strings with escapes can be invalid
by their value, and each is parsed in a `PREPARE TRANSACTION`, which even a failed transaction accepts. The query itself is parsed only if one of these fails.

## Reads that run, or are bound, again

A key lookup that misses its snapshot runs again, on the word of hints from the start. A policy added later made it write twice. Giving up the second run would
cost about 40% of a read-only load's throughput ([postgres-gateway-speed.md](postgres-gateway-speed.md)), and one gateway does not see another's DDL. So the probe behind the Bind, when the table
is locked, also asks whether it is still a table with no active policy. If not, the first result stands. Should that read have written outside a block, no probe has its
transaction's ID, and the capture has a gap.

The planner lists a table's heirs before it waits for their locks, so a second Bind can give another result than the first. Never repeating a slow Bind would make every
prepared read behind a `TRUNCATE` undecidable. Instead a Bind of over 20 ms is repeated only if a checksum of `pg_inherits` and `pg_proc` is unchanged. After a shorter wait the client
gets what it would have got 20 ms later.

## Procedures

Any `CALL` whose code might commit was a gap, since on PostgreSQL 18 a probe ahead of it makes that commit fail. A Parse begins no pipeline, and it folds `'now'` into a constant.
So the gateway parses `'now' = now()` ahead of the call and runs it afterwards. A call that commits and then fails is left to the check for writes past the gateways.

## Large replies

A row of 600 MB ended a gateway with a heap of 512 MiB, and all its sessions. A limit would fail a query that works directly, and many rows under the limit would still add up. So a row of over 256 KiB passes
in parts, and is hashed as it passes to the digest that a whole one gets. One of 900 MB passed. Errors must be read, and may be swallowed or changed, so they are gathered, with each field cut at 16 MiB.

## Code that deallocates

`DEALLOCATE ALL` in a routine drops the probes' statements, and the probe behind that statement then fails the client's transaction.

| Option | Outcome |
|---|---|
| Parse every probe afresh | Rejected on paper. Every database would pay for parsing and planning, for code that few have. |
| Bind the later probe ahead of the statement | Rejected on paper. It would take its snapshot too early. |
| Parse afresh if any routine has the word | Built. It put all of `TransparencyIT` on the slow path, though its routine is only called by name. |
| Parse afresh if such a routine can be reached without its name, or once a client defines one | Kept. The definition waits until the other gateways know. |

## Left

- A client's message of up to 64 MiB is held whole, as is a row in a replay's agent.
- A write that may draw from a sequence locks it. No function reads a sequence's last value without that lock, so the probes are left out only where the words show that no default is used.
- A routine that takes `DEALLOCATE ALL` from a table or a parameter still fails its statement.
- The statements of one simple query still take a round trip each.
