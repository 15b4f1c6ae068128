# PostgreSQL across machines

## The questions

On one machine of 32 cores a whole replay of `shop` already uses most of them, so slices can gain only about 1.6 times. A hop costs microseconds there, and a killed process keeps its page cache. That leaves:

1. Do eight slices on eight servers give the verdict 5 times sooner than a whole replay?
2. Does `shop` keep its pace and its lateness with the test server a hop from its gateway?
3. Do gateways and recorders take 100,000 requests a second, with one recorder lost?
4. Does confirmed data survive a real power loss of a recorder and of a test machine?

## The machines

Virtual machines on shared hosts, joined by tunnels that use their own cores. A TCP connect took 2.2 ms at p50 and 7.4 at p99, under load. Production, its one gateway, and the clients with the commands
had 8 cores each. Each recorder had 2. Each test machine had 4, for PostgreSQL 15, a gateway, an agent and a planner. Equal slices took up to 1.9 times as long on one machine as on another.

Every figure is one run of `bench/postgres-hosts`, on builds from shortly before 6a3b576a. Every replay was `consistent`.

## 1. Slices

| Seconds to the verdict | Whole | 8 servers, first run | 8 servers, second run | 32 servers, first and second |
|---|---|---|---|---|
| 1.9 million requests | 122, partly beside a capture | 50 | 39, with a profiler | |
| 6.9 million | 451 | 129 | 96 | 109 and 107 |

A first run on 8 includes the plan and a full restore, on new nodes. A second run has a plan and a template, as the whole replay had. So like for like, eight give **4.7 times, which misses 5**, and **32 are slower than 8**.

Of the 96 s, 5 go to the command's start and the copies, 16 to loading row changes up to the cuts, and 50 to 72 to each slice, with its server 90% busy. Had every slice taken the median 58 s, the gain would be about 5.3.

**The command is the bottleneck.** It reads, parses and sends the row changes for each slice separately: 4.4 captures' worth for 8 slices, and 16.5 for 32. Its machine was 65 to 85% busy meanwhile, and the last of 32 slices
began after 58 s. We had expected the recorders, which were mostly under 40%. Slices of a quarter the size also took half as long, not a quarter, in part because the command that coordinates them was still loading.

In a profile of the command, parsing changes had 14% of the samples, half of that for the commits' times. Reading the cuts' spans had 9%, and the search for overwritten rows 6%. The times are now parsed by hand, the spans across a cut
are remembered, and that search skips other slices' parts. The second row has those changes. Their gain was not measured by itself, and they do not change the growth.

| Option, none built | Would give |
|---|---|
| Read once, and send each batch to every server whose cut lies beyond it | One capture's parsing, but still 16.5 captures through one network card |
| Each test machine's agent loads its own server | The last server loads one capture. That is the floor, and the recorders are next. |
| Shorter slices for later cuts, and splitting a slow slice's rest | About a fifth, on these uneven machines |

The fixed cost of a slice was traced on one machine of 4 cores: 1.7 s, with about 370 socket reads in its preparation. The two scans for digests took half of all waiting for the server.
They were left alone: they are what shows a wrong base or a wrong write, and are a fortieth of the run above.

## 2. A hop to the test server

| At speed 1 | Gateway beside the server | A hop away |
|---|---|---|
| 7,000 requests/s for 60 s: replay, and p99 lateness | 62.7 s, 15 ms | 68.0 s, 39 ms |
| 15,600 requests/s for 120 s | 133 s, 11 s | 146 s, 18 s |

At half of a server's capacity the pace holds. The second row was a poor choice: it is all that 4 cores can replay, and it ran beside another capture. The two columns used different servers.

## 3. 100,000 requests a second

**Not reached, so not answered.** 520 pgbench clients over TLS, with one update in 20, got 34,000 statements a second through one gateway. Its JVM used 1.7 of 8 cores, and its machine's tunnel 0.8 of one, which was the likely limit.
A recorder lost power halfway. The rate did not fall, the one that we watched stayed under 5% of 2 cores, and the capture was complete, with 2.75 million requests.

Pipelines were tried first, to spare packets. Ten reads in one took 12 ms directly, 16 through the gateway, and 81 while it recorded, since it then makes a round trip for each. That is documented, and costs little on loopback.
A gateway for such clients belongs on the server's machine.

## 4. Power loss

| Lost, with unsynced writes dropped | Result |
|---|---|
| A recorder for 90 s, in the capture of 6.9 million | Complete |
| All three recorders at once, 8 minutes after that stop | `capture verify` found 3 good copies of all 2,337 parts. So late, that says little about syncs. |
| A recorder during each of two more captures, until after the stop | Both complete. They were not replayed. |
| A test machine and a recorder, 50 s into 8 slices. The recorder stayed away. | `consistent` after 135 s, with all 6,899,989 requests judged |

Unexplained: in the long capture, with 192 clients flat out, p99.9 was 1 s and one request took 32 s. With 128 clients and no fault those were 45 ms and 0.4 s. The rate shows no stall at the loss, and falls by half in the last 40 s. There was no run without recording to compare.

## A second series

5. What limits recording across machines: production's cores, a gateway, or the tunnels?
6. From a tenth of the largest capture of `shop` that the time allows to all of it, does any stage's time grow faster than the capture, or any node's memory grow with it?
7. Does that capture keep its verdict on eight servers when a test machine and a recorder lose power?
8. Once each slice's state is built beside its server, do 32 servers give 75% of linear?

One machine cannot say: eight test servers alone need twice its cores.

[The figures](../docs/reference/performance.md#postgresql-across-machines) are in the manual. The captures, the long whole replay and the old loading ran on 2c6d2fe0. The rest ran on an early form of a9c9d96d, with the same loading.

### 5. Recording

**Production's cores limit it.** No machine had more than 8. At 14,000 to 17,000 requests a second, production used 6.4 to 7.1 of them, with 320 to 430 µs a request in the server. Each of two gateways used 1.3 cores, each tunnel 0.7, and each recorder 0.1.
So 180 million would have taken three hours at best, and we recorded for 46 minutes. The earlier 34,000 were pgbench's lighter statements. At the 109 µs that those cost a server elsewhere, 100,000 a second need 11 cores, so that was not tried again.

The rate fell from 13,800 to 7,800 a second over the window, so the short capture is a seventh of the long one, and not a tenth. p99 was 0.4 s, and one request took 86 s. Short loads afterwards looked for the cause:

| 70 s on the grown database | Requests a second | p99 | Longest |
|---|---|---|---|
| Direct | 6,200 | 0.93 s | 11 s |
| One gateway | 5,500 | 0.95 s | 8 s |
| One gateway, recording | 5,900 | 0.87 s | 12 s |

So the slowdown needs no Reprise. Its cause is unknown. We guessed a queue for `inventory`'s hot rows, but at most 10 sessions waited there, and then lost packets, but production sent only 2,000 of 148 million again.
Its host took up to 3.6 cores away at times.

### 6. Seven times the capture

The stop took 3.6 times as long, and eight slices 4.3 times. Only a whole replay grew faster than the capture: it made 24,000 requests a second and then 21,200, on another machine and beside other runs that shared the recorders' machines.
One of its recorders was also lost on the way. Resident memory did grow, most in the commands. We did not sample live heaps, so that half of the question is open.

Slow machines decide a sliced run. Six planned runs of the short capture on eight took 53 to 74 s, while most slices took about 24 s. One machine lost 5 of its 8 cores to its host, and was replaced before the long capture's runs.
There, equal slices took 145 to 226 s.

### 7. Power loss

A test machine and a recorder lost power and their unsynced writes about two minutes into eight slices, and stayed away. The run was `consistent` after 359 s, with all 19,928,422 reads compared.
`capture verify` later found three good copies of each part, and repaired none.

Two things were wasteful:

- The lost slice's coordinator moved its lanes between two agents 689 times, until it gave its gateway up after two minutes. Another server had already taken the slice.
- Once the recorder was back, the next run found the plan's last third lost. Pages are written without a sync, which probably explains that. **Fifteen tries then each built the plan again,** which took 12 GB on each recorder and filled one's disk.
  That run, on 32 new servers, was `consistent` after 240 s. [Slices have since come to share one repair](slices-each-repaired-the-plan.md).

### 8. Thirty-two servers

They now take half as long as before, and give 28% of linear. [loading-beside-the-server.md](loading-beside-the-server.md) has what is left.
