# Where the time goes

## The questions

Application SQL has never run at the size that Reprise is for: 6,000 clients, 400 tables, 25,000 requests a second and two hours. One machine of 32 cores cannot
show that, since its clients, production and eight test servers would take each other's cores, and a hop costs it microseconds.

1. Does `orders` hold 25,000 requests a second directly, with a steady p99, for an hour or more?
2. What share of the direct rate does production keep while it is recorded, with its server on a machine of its own?
3. After an hour of recording, how long is it from `capture stop` to the verdict on eight servers, against the limit, and where does that time go?
4. How late do single requests run at production's pace?

## The machines

Virtual machines on shared hosts, about 2 ms apart, joined by tunnels that use their own cores. All ran PostgreSQL 15. Production had 8 cores, and so had the machine of the clients and commands.
Two gateways had 4 each, and three recorders 2. Eight test machines had 8 each, for a server, a gateway, an agent and a planner. The study took 196 core-hours.

**Every figure is one run, and the hosts were noisy.** They took up to half of a machine's cores for minutes, which the tables show. A first production machine for the short jobs gave 5,800 requests a second directly,
and a first test machine replayed 2,300 a second. Each lost 4 of its 8 cores. We replaced those two, and no others, before either had a part in the runs below.

6,000 server processes need about 40 GB, and a machine had 32. So **the 6,000 clients shared 600 connections, through four PgBouncers in front of the gateways.** Reprise saw 600 sessions.
The load is `orders` with `--rows 100000`, a database of 320 MB. `bench/postgres-hosts` ran each step, and its `table` step gave the figures.

## 1. The load by itself

| Directly, paced at 25,000 a second | Requests a second | p99 | Server's µs a request |
|---|---|---|---|
| 6,000 sessions for 8 minutes, with clients and server on one machine of 32 cores | 25,300 in each minute | 98 ms in the first minute, then 1.9 to 2.5 | 370, then 240 to 297 |
| 500 sessions for an hour, on a server of 8 cores | 24,000. Stretches of 5 minutes had 18,400 to 36,900. | 30 to 67 ms | 157 to 235 |

Eight cores **did not hold the pace.** The rate fell whenever the host took a core, and the load then stayed minutes behind. Growth was not the cause: the last 5 minutes, after 75 million requests, were the fastest and the cheapest.
Multixact waits stayed under 0.2 sessions. Two hours have not been run, and nor has an hour with 6,000 sessions.

## 2. Recording

300 sessions ran flat out for 40 s, with no pooler. The builds took turns, and each share is of the direct rate just before it.

| Round | 48cd55a3: direct, recording | Share | 6d25d60b: direct, not recording, recording | Share |
|---|---|---|---|---|
| 1 | 18,900; 12,700 | 67%, of a disturbed direct rate | 31,000; 28,300; 17,900 | 58% |
| 2 | 32,900; 11,600 | 35% | 20,600; 11,800; 5,700 | 27%, as the host took 3 of the server's cores |
| 3 | 28,900; 13,100 | 45% | 28,100; 20,800; 12,500 | 45% |
| 4 | 25,300; 8,700 | 35%, as the host took 1.7 | 23,000; not run; 14,900 | 65% |
| Median | | 40% | | 51% |

The ranges overlap, so these runs do not prove the gain. [Quieter ones on one machine](reads-in-one-round-trip.md#figures) show it for `shop`. A recorded request cost the server 353 to 445 µs before and 305 to 531 after, against about 200 directly.
On both builds the server **sent about 1,300 bytes a request, against 210 directly.** We did not split that between probes and row changes.

## 3. An hour's capture, on 48cd55a3

**This is a fifth of the full size:** 36,058,556 requests in an hour, paced at 10,000 a second, which was about all that recording allowed through the poolers. The clients' p50 was 64 ms and their p99 1.2 s.
The start took 65 s. Then came `capture stop` and `replay --speed max --slices 8`. A few minutes passed between the two, which are not counted.
The recorders' machines also served the short runs meanwhile.

| Seconds from its command's start | Half | 90% | Last | Why the last was last |
|---|---|---|---|---|
| Stop | | | 619 | One machine, which all others wait for. Ordering took 544 s. Of that, 53 s passed with almost no progress near its start, for a cause that we did not trace. |
| Plan, beside the restores | | | about 40 | |
| Base restored | 43 | 63 | 63 | |
| Loaded to the cut | 120 | 185 | 185 | Slice 7 was ready 65 s after the median. Slice 8 had more to load and was sooner, so it was probably a slower machine. |
| Replayed | 757 | 910 | 910 | Slice 7 again. It began late, and ran for 725 s against the median's 643. Its server computed 13% longer. No slice had a second try. |
| Verdict | | | 922 | |
| **From the stop to the verdict** | | | **1,540** | |
| **The limit** | | | **111** | The direct 196 µs a request, on all 64 cores, with ordering done while recording. The true chains were not counted. |

That is **14 times the limit.** By extrapolation, 180 million take over two hours here. Of eight machines the 90% mark is the last one. The seventh ended after about 845 s, so the tail is some 65 s.
Half of the requests had run after about 475 s, and 90% after 745 s.

The verdict was **`inconclusive`**, with no mismatch, an equal final state and 16 undecidable requests. Ten were calls of `pay_invoice`. The one that we looked at wrote 3 rows in the replay and none in production, where it had probably lost a race.
Six were the queue's `SKIP LOCKED` fetch.

| Mean cores | Machines × cores | Computing | Network interrupts | On disk | Taken by the host | Idle | By program | MB/s sent | Waiting for |
|---|---|---|---|---|---|---|---|---|---|
| Recording | production, 1 × 8 | 4.7 | 0.1 | 0.0 | 0.6 | 2.4 | server 3.7 | 17 | 200 sessions in a transaction, for their next message |
| | gateways, 2 × 4 | 1.3 | 0.1 | 0.0 | 0.8 | 1.8 | gateway 0.8 | 6 | |
| | recorders, 3 × 2 | 0.1 | 0.0 | 0.0 | 0.1 | 1.8 | | 0 | |
| Stop | command, 1 × 8 | 3.1 | 0.0 | 0.0 | 0.5 | 4.3 | its `stamping` thread 0.7, with 7.2 GiB | 12 | That thread |
| Until half were loaded | test, 8 × 8 | 2.7 | 0.1 | 0.0 | 0.9 | 4.3 | server 1.1, gateway 0.8, planner 0.5 | 7 | |
| Then until 90% had replayed | test, 8 × 8 | 3.9 | 0.2 | 0.0 | 0.6 | 3.2 | server 1.9, gateway 1.4, agent 0.4 | 0 | The graph, and other slices |
| While all eight replayed | test, 8 × 8 | 4.8 | 0.3 | 0.0 | 0.7 | 2.2 | server 2.3, gateway 1.7, agent 0.4 | 0 | The graph |

A replayed request cost 365 µs in the server, 264 in the gateway and 66 in the agent, with the loading. That is 3.5 times the direct 196.
Requests spent 61,500 s in the database and 2,788,000 s waiting on the graph. The critical path had 1,789,908 steps, 5% of the requests. 59% of them ran `reserve_stock`, and they waited for all of `stock` (53%) or all of `order_lines` (23%).
The report named the replayer as the limit, [which was wrong](a-true-limit.md#a-second-wrong-answer).

## Five minutes, before and after this release

Both ran on the same machines, 40 minutes apart, and were paced at 10,000 a second. While the first recorded, its hosts took more from production (1.4 cores against 0.4) and from a gateway.

| | 48cd55a3 | 6d25d60b |
|---|---|---|
| Requests | 2,336,416, behind the pace | 3,100,399 |
| Clients' p50 and p99, ms | 740; 2,163 | 8.6; 515 |
| Server's µs a recorded request | 511 | 359 |
| Stop, and its ordering, s | 61; 32 | 51; 28 |
| Base restored: half, last | 26; 39 | 29; 46 |
| Loaded to the cut: half, last | 47; 106 | 60; 155 |
| Replayed: half, last | 92; 140 | 114; 214 |
| The median slice, requests a second | 6,800 | 6,900 |
| Why the last was last | A further try. A host took 2.6 cores from a server. | A second try. A host took 3.1. |
| Cores of 8 until 90%: computing, network, disk, taken, idle | 3.7; 0.2; 0.0; 0.6; 3.5 | 2.9; 0.2; 0.0; 1.0; 3.9 |
| Critical path, of the requests | 6.1% | 4.2% |
| Verdict | `inconclusive`, 1 undecidable | `consistent` |
| **From the stop to the verdict, s** | **203** | **269** |
| That for each million | 87 | 87 |
| **The limit,** at the direct 188 µs | **7** | **9** |

So the time to verdict **did not improve.** Ordering went from 14 to 9 s a million, and slices replay as fast as before. A job this short is mostly fixed work and its slowest machine.
It did not use a restore during the recording. The path is shorter, but an overloaded production also makes a longer one.

## 4. Single requests

Each is a stretch on one test server, from a cold start. That of 6d25d60b was another machine of the same size. One server replays about 7,000 a second, so at production's pace the lateness mostly grows with the stretch.

| Build and capture | Speed | Requests | Typical lateness | The slowest 1% |
|---|---|---|---|---|
| 48cd55a3, the hour | 1 | 491,000 | 7.8 s | 8.7 s |
| 48cd55a3, five minutes | 1 | 482,000 | 20.7 s | 27.7 s |
| 6d25d60b, five minutes | 1 | 493,000 | 26.9 s | 31.6 s |
| 48cd55a3, five minutes | 0.4 | 242,000 | 0.5 ms | 2.7 s |
| 6d25d60b, five minutes | 0.4 | 245,000 | 0.14 ms | 283 ms |

## Wrong guesses

- From a rehearsal of a million requests we expected a stop of 35 to 50 s a million, and nearly cut the hour short. Warm, it took 17.
- When the direct hour slowed by a quarter, we suspected a growing scan. It was the host.

## The worst gaps, in order

| | Gap | Its size | What stands in the way |
|---|---|---|---|
| 1 | Nothing begins until the stop | 619 s of 1,540, and 185 more until the last slice is loaded | One thread stamps. It already orders 6 times faster than this production ran, so it could follow the capture. |
| 2 | A replayed request costs 3.5 times the direct one | About 390 s on 64 cores, against 111 | The gateway and the agent take almost as much as the server, and the server 1.9 times its direct time. Not profiled. |
| 3 | Routines take whole tables | Servers are 28% idle while all replay, and one cannot keep a pace of 10,000 a second | `reserve_stock` finds its rows by an argument and a loop's record. |
| 4 | Recording takes half of production | 51% kept, against a target of 80% | About 1.7 times the server's time, and 6 times its bytes |
| 5 | An hour of ordinary SQL is `inconclusive` | 16 requests | A race inside a procedure is mended and not placed. A `SKIP LOCKED` fetch stays in doubt. |
| 6 | A slow machine decides a short run | 100 s of 218 | A second try loads and replays its slice from the beginning. |

## Following a capture

### The question

Captures are now sealed, ordered and planned while they record, and `replay --follow` runs behind production. That has been timed for 90 s on one machine, where all roles share their cores.

On `orders` with 6,000 clients, at the highest rate that production holds while it is recorded, does the follower stay under a minute behind for 30 minutes, with flat memory in the ordering planner?
And how long after the stop do the stop, the plan and the verdict come?

### The answer

**The verdict was right, and the times were missed.** The follower kept up for 30 minutes, but was over a minute behind for 20% of them, mostly after the planner was killed. The planner's heap grew slowly.
The verdict came 170 s after the stop, against a target of 60, and that time grows with the square of the capture's length.

### The machines and the load

The build is c86db076, on PostgreSQL 15. Production, the clients, the commands, the planner and the test server each had a virtual machine of 8 cores. The test gateway and the agent ran beside their server.
Two gateways had 4 cores each, and three recorders 2. The study took 43 core-hours. **Every figure is one run.** The machine first meant for production lost cores to its host, so it ran the commands instead.

6,000 clients of `orders --rows 100000` went through four PgBouncers. Each capture started on an idle server, in about 30 s.

| Load | Connections | Seconds | Requests a second | Server's µs a request | Clients' p50 and p99, ms |
|---|---|---|---|---|---|
| Direct, flat out | 600 | 26 | 20,119 | 297 | 325; 564 |
| Recorded, flat out | 600 | 91 | 11,551 | 412 | 551; 1,089 |
| **Recorded, paced at 12,000** | 800 | 1,861 | 11,272 | 375 | 543; 1,331 |
| Direct afterwards, as the host took 1.8 cores | 800 | 31 | 13,928 | 332 | 458; 740 |

Production **did not hold 12,000,** so the long run was in effect flat out. That is 45% of the full rate, and a ninth of the full size. Its server had 2.2 cores idle, and sent 24 MB/s, against 5 directly.
The machines were 3 ms apart when idle, but under the load a `SELECT 1` from a gateway's machine took about 25 ms. So the tunnels probably set the rate, and they lengthen every serial round trip below.

### While it recorded

A recorder was killed at second 480, and started again a minute later. The planner was killed at second 900, and started again 8 s later. Lags are in seconds: the median, with the most in brackets.

| Until second | Production's requests a second | Sealed | Ordered | Replayed | Planner's live MiB | Its cores |
|---|---|---|---|---|---|---|
| 180 | 10,052 | 24 (46) | 25 (48) | 42 (67) | 135 (256) | 0.7 |
| 360 | 11,970 | 23 (34) | 29 (37) | 36 (51) | 153 (173) | 0.8 |
| 540 | 11,862 | 24 (39) | 30 (41) | 35 (51) | 170 (246) | 0.8 |
| 720 | 10,311 | 27 (43) | 29 (45) | 40 (56) | 164 (173) | 0.7 |
| 900 | 10,797 | 29 (43) | 32 (45) | 46 (56) | 168 (190) | 0.7 |
| 1,080 | 11,222 | 28 (43) | 637 (954) | 127 (193) | 290 (323) | 3.4 |
| 1,260 | 10,494 | 27 (41) | 31 (60) | 109 (173) | 182 (229) | 0.7 |
| 1,440 | 11,500 | 26 (60) | 29 (74) | 44 (76) | 187 (202) | 0.7 |
| 1,620 | 11,538 | 22 (34) | 26 (47) | 34 (61) | 191 (204) | 0.9 |
| 1,800 | 11,109 | 22 (39) | 26 (41) | 40 (56) | 185 (197) | 0.9 |

- Apart from its first line and the planner's outage, the follower was 39 s behind at the median, and 76 s at most. 15 of those 701 readings were over a minute. The worst came after the sealer lost a round.
- **Sealing has most of that:** 26 s. Ordering adds 2 s, and the rest is the plan and the segment's own replay. There were 103 segments, where one each 10 s would make about 180.
- The follower ran about 19,000 requests a second while it had a segment. A request cost its server about 250 µs, and its gateway 63. In the replay it took 3 to 4 ms typically, and the slowest 1% about 30 ms.
- The lost recorder did not show in the lag, which stayed between 31 and 51 s.
- The new planner began to order 25 s after the kill, from the first segment. It caught up 155 s later, at about 75,000 requests a second. The follower was over a minute behind for 312 s.
- The heap, after a full collection each minute, grew by about 50 MiB in 19 million requests. That would be 0.6 GiB at the full size. Arrays of bytes and longs, and boxed longs, grew most. We did not trace their owners.
- Raw streams are not freed before the stop. A recorder had 1.5 GiB of them, beside 1.3 of the capture, 0.8 of the plan and 0.3 of the run.

### From the stop

The load went on for a minute after the stop began. Each phase has one machine, so half, 90% and the last are the same moment.

| Seconds from the stop's start | The long run | The trial, stopped when idle | Why it took that long |
|---|---|---|---|
| Requests | 20,038,271 | 1,081,290 | |
| The stop reads the row changes | 16 | 6 | Not traced. It took 23 s in the planted run, so it follows the load, and not the length. |
| The follower has the last plan | 33 | 9 | The last segment had 290,000 requests. |
| `capture stop` ends | 51 | 16 | It waits for production's scan. |
| Replayed | 51 | 9 | |
| The verdict before the scans | 105 | 14 | One thread of the command, while the test server is idle |
| **The verdict** | **170** | **28** | The same again, for about 48 s. Thread dumps paused it a little. |
| **The limit** | **5** | **4** | One segment at the direct cost of a request, on 8 cores, with no scan |

That is **about 35 times the limit.** Both runs were `consistent`, with no mismatch, no undecidable request and an equal final state. The long one compared 15,944,056 reads.
Its critical path had 69,260 steps, which is 0.35% of the requests, against 5% in the hour's capture. 39% of them wait for all of `jobs`.

| Mean cores | Machines × cores | Computing | Network interrupts | On disk | Taken by the host | Idle | By program | MB/s sent | Waiting for |
|---|---|---|---|---|---|---|---|---|---|
| Recording | production, 1 × 8 | 5.0 | 0.1 | 0.0 | 0.5 | 2.2 | server 4.2 | 24 | 380 sessions in a transaction, for their next message |
| | gateways, 2 × 4 | 1.3 | 0.1 | 0.0 | 0.5 | 2.1 | gateway 0.8 | 7 | |
| | recorders, 3 × 2 | 0.1 | 0.0 | 0.0 | 0.1 | 1.8 | | 3 | |
| | planner, 1 × 8 | 1.1 | 0.0 | 0.0 | 0.0 | 6.8 | planner 1.0 | 5 | The next manifest |
| | test, 1 × 8 | 3.6 | 0.3 | 0.0 | 0.2 | 3.9 | server 2.8, gateway 0.7, agent 0.1 | 1 | The next segment |
| From the stop to the verdict | production, 1 × 8 | 2.0 | 0.0 | 0.0 | 0.1 | 5.8 | server 1.6, mostly for the load | 4 | |
| | planner, 1 × 8 | 0.2 | 0.0 | 0.0 | 0.0 | 7.8 | planner 0.1 | 1 | |
| | test, 1 × 8 | 1.3 | 0.1 | 0.0 | 0.1 | 6.5 | server 0.9, gateway 0.2 | 1 | The command |

### A planted change

In a third capture, at 9,000 requests a second, we restored while it recorded, and made `freight_for` add a cent for one customer in 500. Then we followed with `--no-restore`.
The first mismatch was printed 59 s after its request ran in production, and **39 s before the stop.** The verdict was `regressions`, 71 s after the stop, with 75 mismatches in 900,324 requests.
Each was a call for such a customer. We did not count the calls independently.

### Wrong guesses

- We expected the test server or the ordering to limit the lag. Both were idle for much of the time.
- The sealer's lag looked as if it grew with the WAL, and we nearly gave the long run up. It is bounded by the number of tables.
- The trial's 28 s suggested that the verdict's target was met. It was too short to show the first gap, and its load had ended, which hid the fourth.

### The worst gaps, in order

| | Gap | Its size | What stands in the way |
|---|---|---|---|
| 1 | The final check reads all row changes, again and again | About 100 s of 170. By the model below, over an hour at the full size. | `Overwrites.differences` parses the whole row log for each 200,000 overwritten rows, and once more to filter them. There were 581,148, nearly all of `stock`, so that is four passes. It runs for each of the two verdicts. A thread dump showed it there in the second, and the rest is read from the code. Nine times the length means 28 passes of nine times the size. The follower could check each segment as it ends. |
| 2 | The sealer waits for the WAL | 26 s of the lag's 39, and its spikes | Each round of 5 s makes a new `WalDecoder`, which lists the catalog's files again for every user's table that it meets. That is up to 400 queries in series, at 25 ms each. Thread dumps showed it in that query, and 85 of 142 readings named the WAL as the delay. After 10 s the other gateway steps in, and the sealer loses its round, which happened at least eight times. One query could list both kinds of file. |
| 3 | A new planner orders from the first segment | 193 s of lag after 15 minutes, and by extrapolation an hour after two hours at the full rate | It saves no state. At 75,000 a second it gains only 50,000 on the full rate. |
| 4 | The stop takes 33 s to the last plan, under load | 16 s pass before it reads the row changes | Not traced. It may share the second gap's cause. |
| 5 | Recording takes 43% of production's rate | 57% kept in one pair of runs, against 80% | About 2,000 bytes a request from the server, against 260. A read's median at the gateway was 63 ms and an insert's 31, so most reads may have taken two round trips here. |

## Eight servers, with narrow objects

### The questions

Slices were last timed on separate machines before objects were narrow, and before a database could go on from one slice to the next. Where does their time go now, and what is their tail?
The last study also recorded only 11,500 requests a second, with idle cores on every machine. What sets that rate, and can these machines record the full 25,000?

### The machines

As above, with a planner on 4 cores and eight test machines of 8. The load is `orders --rows 100000`, from 6,000 clients who shared 900 connections. The study took 66 core-hours. **Every figure is one run.**
Ten minutes of it were lost to a PgBouncer without TLS, for which `bench/postgres-hosts` waited for ever. It now gives up, and shows the error.

### What sets the recorded rate

| 531c9353, flat out, with 600 connections | Requests a second | Server's µs a request |
|---|---|---|
| Direct | 14,800 | 334 |
| Through gateways that do not record | 8,100 | 326 |
| Recorded | 6,900 | 507 |

Most of the loss is there before anything is recorded. Under this load a packet's round trip took 20 to 35 ms, against 2 when idle, and the host took over a third of production's cores. A busy loop on the same machine lost only 7%.
So the rate follows the number of hops and wake-ups, and with 900 connections it rose to 9,000. **One primary on these machines cannot record 25,000 a second.** Reads have to go to replicas, each with its own gateway and clients.

### Eight servers

| Seconds from the command's start: half, last | 531c9353, `--slices 8` | 6b4b1a34, `--slices auto` |
|---|---|---|
| Requests | 5,467,879 | 2,996,911 |
| Base restored | 24, 31 | 6, 10, from a template that a follower had left |
| Loaded to the first cut | 52, 62 | 16, 24 |
| From a slice's beginning to its first request | 12 to 16 | 3 to 5 |
| Replayed | 107, 139 | 41, 51 |
| **Verdict** | **143** | **54** |
| The limit, at 300 µs a request on 64 cores | 26 | 14 |
| Cores of 8 at work until half were loaded, and then until 90% had replayed | 1.8; 4.3 | 2.2; 4.5 |
| Why the last was last | Its host took 1.3 cores. A second try took 43 s, and lost. | Its server had just been started again, and began 8 s late. |

The captures differ, so only the fixed costs compare. On 531c9353 the command ran each slice's preparation itself, in about 13,000 round trips, while the servers were idle. In both, a server replayed about 14,000 requests a second with three cores idle.

At production's pace on one server, 531c9353 ran the first 900,000 requests 0.7 ms late typically, and the slowest 1% 150 ms late. Requests waited as long in the replayer as in the database.

### Faults while following

| Build | Faults, one after another | Outcome |
|---|---|---|
| 531c9353, one follower, 4,200 requests a second | Power lost on a recorder. A gateway's clock 90 s ahead and back. A recorder's disk at 20 operations a second. Power lost on the planner. A full recorder. | No mismatch, and at most about 35 s behind. |
| The same run | Production's clock set back 40 s, and forward again 20 s later | A gap, as documented, and the follower was refused. The salvage was `inconclusive`: its requests ended 20 s before its row changes. |
| 6b4b1a34, eight followers in turn, 9,100 a second | Power lost on a planner. Two machines cut off from the recorders. Power lost on all three recorders at once. Power lost on a test machine, for good. | No mismatch, and 20 to 62 s behind. The stop took 27 s under load, and the verdict came after 45. |

That last verdict was `inconclusive`, for one undecidable request, and so was the stored replay. A report's `INSERT … SELECT` had taken its snapshot beside a commit, and wrote a count of 1,074 for production's 1,073.

## A rehearsal with replicas

### The questions

The full size is 180 million requests of `orders --rows 100000`, from 6,000 clients at 25,000 a second. One primary on these machines recorded 9,000. Before two hours are spent on it:

1. With reads on replicas, what rate can be recorded? What share is that of the direct rate, and of gateways that do not record, now that reads are passive?
2. Do four test servers follow 18 minutes at that rate, while a recorder, a planner and a test machine are killed, and raw streams are freed for want of room? What are the lags, the planner's heap, a recorder's bytes a request, and the times of the stop and the verdict?
3. How near the limit is the stored capture on 8 servers and on 32, and what is the tail? Is a change to one row in a million found?

### The answer

**The rate and the verdict's time are met, and the verdict is not.** 26,000 requests a second were recorded for 18 minutes, and the verdict came 33 s after the stop began.
It was `inconclusive` on an unchanged server: no mismatch, but 105 undecidable requests, 100 of them reads on replicas. The follower was over a minute behind for 40% of the time.

### The machines

The build is efce76df, on PostgreSQL 15. The primary, three replicas, three client machines, the commands, two planners and each test server had 8 cores, and three recorders 2.
Replicas and test servers had their gateways beside them. The study took 151 core-hours. **Every figure is one run.** Hosts took up to 5 of a machine's 8 cores, and changed by the minute.

Each client machine ran 2,000 clients **and all the workload's jobs.** So there were 12 queue workers, 3 dashboards and 3 rollups, where one machine has 4, 1 and 1. That lengthens the critical path, and adds undecidable requests.

### What can be recorded

Flat out, for 25 to 45 s each. The connections are to the primary, and as many again went to the replicas. The servers' time is that of all four.

| Connections | The primary's gateways | Load | Requests a second | Servers' µs a request |
|---|---|---|---|---|
| 1,020 | | Direct | 33,200 | 415 |
| | Beside the clients | Not recorded | 35,700 | 370 |
| | | Recorded | 20,700 | 519 |
| | Beside the primary | Not recorded | 23,800 | 410 |
| 420 | Beside the primary | Recorded | 21,400 | 479 |
| | | Direct | 41,400 | 344 |
| | Beside the clients | Not recorded | 41,500 | 350 |
| | | **Recorded** | **44,200** | 387 |
| 420, half an hour later | | Direct | 57,600 | 269 |
| | Beside the clients | **Recorded** | **41,400** | 400 |
| | | Direct | 47,000 | 314 |

- The share of direct is 107% in one pair and 72% in the other, so **these machines do not settle the target of 80%.** The host took 0.2 of the primary's cores during the 44,200, and 1.7 during the 41,500.
- The later recorded run shared the recorders with a replay. One more recorded run is left out, since its client machines were out of step.
- The primary's processor is the limit. With 1,020 connections about 160 sessions queued for row locks, and recording kept 62%. Recorded flat out, the primary sent over 60 MB/s, against 17 at the pace below.

### Following on four servers

The capture began under load, in 32 s, and paused production for 63 ms. It has 28,109,954 requests, 60% of them on replicas. Clients' requests took 4.3 ms typically, and the slowest 1% over 600 ms.
Lags are in seconds: the median, with the most in brackets. Each lost machine had all its programs killed, and started again a minute later.

| Until second | Requests a second | Sealed | Ordered | Replayed | The ordering planner's live MiB | What happened |
|---|---|---|---|---|---|---|
| 111 | 25,882 | 7 (16) | 29 (41) | 70 (81) | 85 | The start, and the restores |
| 221 | 25,998 | 4 (8) | 10 (15) | 88 (106) | 249 | Hosts took 2.5 and 3.8 cores from two test servers. |
| 332 | 25,996 | 5 (11) | 10 (16) | 83 (118) | 259 | A recorder is lost. It caught up 7 s after its start. |
| 442 | 26,011 | 5 (9) | 11 (15) | 46 (64) | 257 | An idle test machine is lost. |
| 553 | 26,049 | 6 (9) | 11 (17) | 41 (59) | 263 | |
| 663 | 26,002 | 5 (9) | 12 (17) | 30 (42) | 269 | A test machine is lost as its slice begins. Raw streams begin to be freed. |
| 774 | 25,925 | 4 (9) | 14 (738) | 36 (47) | 254 | The planner is lost. The other went on from a checkpoint 10 s later. |
| 884 | 25,744 | 6 (10) | 17 (37) | 50 (57) | 728 | A test machine is lost 4 s into its slice. |
| 995 | 26,067 | 7 (10) | 10 (14) | 82 (108) | 275 | That slice begins again after 48 s. |
| 1,105 | 25,916 | 8 (11) | 11 (25) | 56 (99) | 301 | |

- The follower was 53 s behind at the median, and 118 s at most. The order has 12 s of that. A slice took 5 s to prepare and 19 s to replay, and the lag is that of the oldest unfinished one.
- The 738 is a wrong reading: while a new planner loads, `capture show` gives the capture's length.
- The first planner's heap was flat for ten minutes. The second's rose from 273 to 301 MiB in its last three, which is too short to call flat.
- The recorders began with 4.7 GiB free. **Freeing began by itself** after 16 million requests, and they never had under 1.7 GiB.
- A recorder took about 177 bytes a request until then, and held 105 after the stop: 65 of the capture, 33 of the plan and 5 of the run. The full size needs 17.6 GiB of its 23.8.

| Seconds from the stop's start, under load | | |
|---|---|---|
| `capture stop` ends | 10 | 6 s pass before it reads the row changes. A planner goes on with production's scan. |
| The follower has the last plan | 13 | |
| Replayed | 29 | The last three slices |
| **The verdict, and the command's end** | **33** | A follower in slices prints no earlier verdict. |
| **The limit** | **2** | One segment at the best direct 269 µs a request, on 32 cores, with no scan |

### The undecidable requests

The follower and both stored runs had 105. The final state was equal, and 21,997,903 of 21,998,004 reads were compared. At this rate the full size has about 670.

| Requests | Where | Statement | The capture's caveat, or what differed |
|---|---|---|---|
| 76 | Replicas | The dashboard's counts and sums over a minute of orders | "Ran while another session changed what it depends on". The first saw two orders too many. |
| 24 | Replicas | 12 of `availability`, 7 of the tariff, 2 valuations and 3 others | "May have seen commits that no place in the order has together". The caveat has exactly 24. |
| 2 | Primary | The upsert of a quote, with `freight_for` | Another freight, and mended |
| 2 | Primary | The rollup | Counts that are higher by two, and mended |
| 1 | Primary | The queue's `SKIP LOCKED` fetch | One row more |

No cause is traced. For three statements of the second kind, the first example is from 10 to 25 s after the planner went on from its checkpoint. The primary's host began to take 2 to 3 cores at the same time.

### The stored capture

| Seconds from the command's start: half, 90%, last | 8 servers | 32 servers |
|---|---|---|
| Servers that had a template | 4 | 8 |
| Base restored | 10, 23, 23 | 28, 33, 49 |
| Loaded to the first cut | 29, 54, 54 | 47, 58, 94 |
| Replayed | 294, 333, 333 | 131, 154, 199 |
| **Verdict** | **340** | **206** |
| **The limit,** at 269 µs a request | **118** | **30** |
| Times the limit | 2.9 | 7.0 |
| Slices, and the median's requests a second | 32; 17,400 | 64; 15,400 |
| The median server's seconds between its slices | 38 | 19 |
| Second tries | None | 5, of which 4 won |
| A request's µs in the server, the gateway and the agent | 221, 91, 29 | 334, 171, 38 |
| A read of the replicas: typical, and the slowest 1% | 0.8 ms; 19 ms | 1.0 ms; 19 ms |
| Why the last was last | Its host took 3 cores, so its first slice ran for 279 s, against 80 to 172. It got no second try, and the others had ended 32 s before it. | A host took 3 cores from the first try, and 1.1 from the second. No third began, though 30 servers were idle for its last 35 s. |

The limit is soft, since the direct time includes three replicas' replay of the log. The command's host took 3 to 4 cores during the run on 32.

| Mean cores | Machines × cores | Computing | Network interrupts | On disk | Taken by the host | Idle | By program | Waiting for |
|---|---|---|---|---|---|---|---|---|
| Recording | primary, 1 × 8 | 4.4 | 0.2 | 0.1 | 0.7 | 2.4 | server 3.1 | The pace |
| | replicas, 3 × 8 | 3.8 | 0.4 | 0.1 | 0.5 | 3.1 | server 2.1 | The pace |
| | clients, 3 × 8 | 2.9 | 0.5 | 0.0 | 0.6 | 4.0 | load 1.1, PgBouncer 0.8, gateway 0.7 | The pace |
| | recorders, 3 × 2 | 0.2 | 0.0 | 0.0 | 0.1 | 1.7 | | |
| Following | planners, 2 × 8 | 1.1 | 0.0 | 0.0 | 0.2 | 6.7 | One does nearly all. | The next manifest |
| | test, 4 × 8 | 3.2 | 0.2 | 0.0 | 0.5 | 4.0 | server 1.8, gateway 0.8, agent 0.2 | The graph, and the next segment |
| Stored, until half were loaded | test, 8 × 8 | 3.1 | 0.1 | 0.0 | 0.2 | 4.7 | server 1.2, gateway 1.0 | |
| | test, 32 × 8 | 2.5 | 0.1 | 0.0 | 0.2 | 5.2 | server 1.0, gateway 0.8 | |
| Then until 90% had replayed | test, 8 × 8 | 4.1 | 0.2 | 0.0 | 0.6 | 3.0 | server 2.4, gateway 1.0, agent 0.3 | The graph |
| | test, 32 × 8 | 3.8 | 0.2 | 0.0 | 0.4 | 3.6 | server 2.2, gateway 1.0, agent 0.3 | The graph |

On 8 servers, requests spent 63,000 s in the database, 737,000 s on the graph and 32,000 s in the replayer. The critical path has 752,172 steps, or 2.7% of the requests, and 60% of them wait for all of `jobs`.

### A planted change

Slices restore for themselves, so we changed the servers. In each one's `template0`, `round(numeric, int)` gave a cent more for one value in 30,000, and logged that.
On 32 servers the run listed **37 mismatches, and the servers had logged 38 calls,** one of which two slices ran. All were a cent too high: 27 reads and 10 writes, or 1.3 in a million requests. The first showed after 83 s, and the verdict after 171.

The verdict was `inconclusive`, and not `regressions`. The restore had seen that the routine differs, and named it as a likely cause. A second reason was the request that differed as it ran beyond its slice, although the next slice lists it as a mismatch.

### Wrong guesses

- We expected a gateway beside the primary to be fastest, since its probes then cross no network. It halved the rate. It takes 1.2 to 1.4 of the cores that are the limit, which does not explain all of that.
- We began with 1,020 connections, since more had helped one primary. With 420, recording was twice as fast.

### The worst gaps, in order

| | Gap | Its size | What stands in the way |
|---|---|---|---|
| 1 | An unchanged server is `inconclusive` | 105 requests in 28 million | An aggregate on a replica beside many commits, and reads with no sure place. Five on the primary would remain without replicas. |
| 2 | A slow machine sets the follower's lag and the tail | Over a minute for 40% of the time. 32 s of 340, and 45 s of 206. | A first round's slice is a 16th of the capture, and cannot be divided once it runs. A second try starts it from the beginning, and may land on another slow machine. |
| 3 | A slow planner keeps the order | In a trial it fell 97 s behind, and the stop waited over 45 s | Its host took 4 to 5 cores. The other planner was idle, and takes over only from one that is lost. We replaced the machine. |
| 4 | Test servers are 40% idle while they replay | 15,000 to 17,000 requests a second each | The graph, mostly the queue's fetches |
| 5 | Fixed work on many servers | 47 s of 206 until half were loaded, and 19 s between slices | Each server restores the base, and loads every row change up to its cuts. |
| 6 | One mismatch beyond a slice's end makes the run `inconclusive` | 1 of 37 did | It is not held against what the next slice found. |
| 7 | Wrong figures | | `capture show`'s lag while a planner loads. The timeline of a follower in slices gives production up to 13 million requests a second. |

### The full-size run

Use the layout above with **eight** test servers, since four fall behind when two are slow. Before the start, load each machine for a few seconds, and replace a planner or a primary whose host takes cores.
`H` is `bench/postgres-hosts --cluster FOLDER --logs LOGS`, and `HOST` is the machine that runs the line.

    $H layout --production primary --replicas replica{1..3} --gateways client{1..3} \
      --planners planner{1,2} --recorders recorder{1..3} --tests test{1..8}
    $H up HOST --data DATA --connections 1200                  # everywhere, the primary first
    L="--clients 2000 --pool 140 --rows 100000"
    $H load init $L --clients 50 --init --direct --seconds 1   # once
    $H load full $L --direct --seconds 30 --seed N             # on all client machines at once, for the limit
    L="$L --via HOST --rate 8100 --seconds 7320 --seed M"      # every seed differs
    $H capture full $L --lead 12                               # on client1
    $H load full $L                                            # on client2 and client3, at the same time
    $H follow full --slices auto --speed max                   # on the commands' machine, at the same time
    $H stop full                                               # there, 7,240 s later
    $H replay full --slices auto --speed max

The jobs add about 750 requests a second to the rate. `up` sets `max_slot_wal_keep_size`. After a machine is killed, delete `LOGS/HOST.pid` before `up`, or it gets no sampler.
The rehearsal also had a fourth gateway on the primary, which the long run did not use. Freeing should begin by itself after about 80 million requests. By proportion the stored replay takes about 36 minutes.
