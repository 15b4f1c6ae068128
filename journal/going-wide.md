# Going wide

The speed work looked at one path: planning and replaying the reference workloads. `bench/wide REQUESTS` times everything
else, to find what falls off a cliff. It ran with 100,000 (small) and 1,000,000 (large) requests on 10 tables, with fresh
seeds and a fresh cluster for each part. The first round is of an archive of 78f6432, the second of a checkout of e518294.

**The machine was shared and overloaded:** 32 cores at load averages of 34 to 163, with these runs at `nice -n 15`. Each
figure is one run. A command that does next to nothing took 1 to 3 s here, against 0.4 to 0.7 s at a load of about 25. So
the tables show cliffs, and no difference under about three times. They do not compare the two commits.

Every answer was right in all four runs. The script checks that replays are consistent with an equal final state, that
COPY gives back the same bytes, that pgbench's sums agree, that an imported export has the same graph, and that `graph`,
`export`, `mismatches`, `explain` and `report` agree with the plan and the run.

## Commands, on hot-row

| Command | Small, first | Small, second | Large, first | Large, second |
|---|---|---|---|---|
| generate | 7.3 s | 11.6 s | 16.6 s | 7.0 s |
| plan | 5.1 s | 5.9 s | 8.8 s | 4.1 s |
| critical path | 1,679 | 1,708 | 17,277 | 17,479 |
| replay | 15.0 s | 15.6 s | 36.2 s | 23.8 s |
| replay, its requests alone | 9,554/s | 8,584/s | 32,153/s | 46,512/s |
| status | 1.9 s | 2.0 s | 2.3 s | 1.2 s |
| capture list | 2.1 s | 1.6 s | 1.9 s | 1.0 s |
| capture show c | 1.8 s | 1.9 s | 1.4 s | 1.1 s |
| capture verify c | 2.1 s | 1.6 s | 1.7 s | 1.2 s |
| restore c | 3.2 s | 3.9 s | 3.4 s | 2.3 s |
| graph | 1.9 s | 2.4 s | 4.2 s | 2.5 s |
| capture export | 2.3 s | 3.2 s | 6.1 s | 3.1 s |
| capture import | 3.3 s | 5.4 s | 9.9 s | 6.1 s |
| plan of the import | 3.0 s | 3.8 s | 7.9 s | 4.4 s |
| plan --objects table | 2.9 s | 3.8 s | 5.1 s | 3.1 s |
| plan --objects database | 2.4 s | 4.0 s | 4.3 s | 3.5 s |
| replay, stale-read | 7.9 s | 13.7 s | 37.4 s | 31.3 s |
| mismatches | 3.6 s | 5.3 s | 21.8 s | 12.6 s |
| explain | 2.3 s | 2.5 s | 5.6 s | 3.9 s |
| report | 3.3 s | 7.1 s | 13.0 s | 16.5 s |
| compare | 1.9 s | 2.8 s | 3.0 s | 2.0 s |
| runs | 1.5 s | 2.9 s | 3.4 s | 1.4 s |
| runs delete | 1.5 s | 2.3 s | 3.4 s | 1.3 s |
| capture delete | 1.7 s | 2.7 s | 2.6 s | 1.4 s |
| drain | 1.6 s | 2.1 s | 3.2 s | 1.7 s |
| down | 1.3 s | 1.7 s | 2.3 s | 1.5 s |
| up | 3.6 s | 4.7 s | 5.6 s | 7.0 s |
| load average | 34 to 43 | 105 to 113 | 101 to 122 | 83 to 106 |

## Clients of the store

pgbench has 16 clients, and its rates are transactions. Replay rates are requests. COPY moves 25,000 or 250,000 rows.

| What | Small, first | Small, second | Large, first | Large, second |
|---|---|---|---|---|
| pgbench -i -s 2 | 2.9 s | 3.5 s | 5.3 s | 5.8 s |
| capture start | 2.2 s | 4.0 s | 4.6 s | 3.6 s |
| simple, select-only | 4,429/s | 2,943/s | 10,898/s | 10,781/s |
| simple, simple-update | 896/s | 456/s | 1,934/s | 1,302/s |
| capture stop | 2.2 s | 2.7 s | 3.0 s | 4.0 s |
| replay simple, its requests alone | 3,347/s | 2,098/s | 10,185/s | 4,564/s |
| extended, select-only | 8,283/s | 5,049/s | 13,817/s | 7,960/s |
| extended, simple-update | 1,954/s | 1,181/s | 1,715/s | 1,297/s |
| replay extended, its requests alone | 6,645/s | 4,758/s | 19,255/s | 8,095/s |
| prepared, select-only | 18,368/s | 12,378/s | 20,028/s | 10,013/s |
| prepared, simple-update | 2,416/s | 2,776/s | 3,273/s | 1,222/s |
| replay prepared, its requests alone | 9,889/s | 4,160/s | 29,989/s | 12,677/s |
| COPY FROM | 0.6 s | 0.6 s | 3.0 s | 3.8 s |
| COPY TO | 0.3 s | 0.4 s | 0.9 s | 0.7 s |
| replay of both COPYs | 5.6 s | 6.2 s | 9.8 s | 12.9 s |
| load average | 43 to 47 | 105 to 114 | 73 to 112 | 109 to 163 |

## Shapes

big-rows has a tenth of the requests.

| What | Small, first | Small, second | Large, first | Large, second |
|---|---|---|---|---|
| scan-heavy: generate | 6.7 s | 9.0 s | 15.7 s | 26.2 s |
| scan-heavy: plan | 5.7 s | 6.9 s | 12.9 s | 16.6 s |
| scan-heavy: critical path | 2,843 | 2,770 | 27,589 | 27,652 |
| scan-heavy: replay, its requests alone | 8,821/s | 5,889/s | 28,062/s | 21,047/s |
| long-transactions: generate | 6.6 s | 6.5 s | 18.6 s | 15.3 s |
| long-transactions: plan | 4.0 s | 3.7 s | 9.1 s | 5.9 s |
| long-transactions: critical path | 1,484 | 1,510 | 9,982 | 9,986 |
| long-transactions: replay, its requests alone | 20,300/s | 15,088/s | 46,568/s | 67,714/s |
| session-churn: generate | 6.7 s | 5.1 s | 13.2 s | 8.3 s |
| session-churn: plan | 5.0 s | 4.4 s | 6.5 s | 5.8 s |
| session-churn: critical path | 1,771 | 1,736 | 17,218 | 17,242 |
| session-churn: replay, its requests alone | 15,972/s | 14,041/s | 45,430/s | 39,197/s |
| commit-storm: generate | 6.9 s | 5.9 s | 10.3 s | 12.6 s |
| commit-storm: plan | 5.2 s | 3.2 s | 6.6 s | 6.1 s |
| commit-storm: critical path | 1,223 | 1,302 | 12,069 | 12,092 |
| commit-storm: replay, its requests alone | 8,558/s | 12,666/s | 45,760/s | 47,803/s |
| big-rows: generate | 10.1 s | 4.2 s | 6.3 s | 7.9 s |
| big-rows: plan | 6.1 s | 2.8 s | 4.0 s | 4.4 s |
| big-rows: critical path | 290 | 301 | 2,710 | 2,808 |
| big-rows: replay, its requests alone | 1,671/s | 2,095/s | 11,727/s | 9,743/s |
| load average | 49 to 96 | 79 to 104 | 60 to 80 | 85 to 134 |

The stale-read runs had 15,000 to 28,000 mismatches on the small input, and 350,000 to 387,000 on the large.

## The gaps

Nothing took more than seven times as long for ten times the input.
At these sizes fixed costs hide much, so that rules out a cliff, and says little about growth.

1. **Short work pays for cold processes.** A fresh cluster replayed the small hot-row input 3 to 5 times slower per request than
   the large, and every command starts a JVM. The archive was worst, since only a checkout had a class cache. Its launcher
   now makes one on first use, for about 9 s of processor time once. Two runs each way, in processor time:

   | | Without | With |
   |---|---|---|
   | `capture list` | 2.0 and 2.1 s | 1.6 and 1.6 s |
   | Starting 21 nodes | 50 and 54 s | 37 and 41 s |

   The warm-up of replays remains. It matters to `compare`: on a fresh cluster, expect the first run to be the slower.
2. **Mismatches are traced at 16,000 to 31,000 a second.** 385,398 took 16 s of processor time in `mismatches`, and 11 s
   in `report`. A profile has no peak: half of its samples are on the command's one loop, for decoding, JSON and first
   causes, and the rest search the capture and the plan. Not changed.
3. **scan-heavy is the slowest shape of small rows** on the large input, in planning and in replay. Its critical path is
   1.6 times hot-row's. Not changed.

pgbench's modes ran in the order of the table on one cluster, so `simple` also paid for the warm-up.

## What a first use found

Following the README and making ordinary mistakes found worse than the timings did. These are fixed:

- `capture delete` removed a capture under its running replay.
- A JVM that could not start, or an uncaught error in a command, exited with 1, which means regressions.
- A gateway out of open files hung new clients. It now keeps a reserve, and refuses them by name.
- `sslmod=verify-full` in a server's URL was ignored. A password with an unescaped `@` and `/` was taken for a host and a
  database, and part of it was printed.
- `down` stopped nothing once `cluster.toml` had a typo.
- With nodes down, commands waited without saying for which.
