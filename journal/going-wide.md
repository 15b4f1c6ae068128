# Going wide

The speed work looked at one path: planning and replaying the reference workloads. `bench/wide REQUESTS` times everything
else, to find what falls off a cliff. Each part has a fresh seed and a fresh cluster, on 10 tables.

It checks that replays are consistent with an equal final state, that COPY gives back the same bytes, that pgbench's sums
agree, that an imported export has the same graph, and that `graph`, `export`, `mismatches`, `explain` and `report` agree with the
plan and the run. Every answer was right in every run.

The first two rounds ran on a shared machine at load averages of 34 to 163, with up to a million requests. They showed only
the cost of cold processes, and missed the cliffs below. Their tables are in this file at f1a6460.

## Timings

Each run had a virtual machine of 8 AMD EPYC cores to itself, on a host shared with others. *Small* is 100,000 requests and *large*
3 million, big-rows has a tenth of that, and COPY moves a quarter as many rows. *Before* is fea0fa6 and *after* 790fc0f. pgbench has 16
clients, and its rates are transactions. Replay rates are requests.

Each figure is one run, and hosts differ by up to twice. The last column's hot-row replays looked like a regression. So 595e0c0 and 790fc0f
took turns on one machine, with 1.5 million requests: 22.5 and 20.0 s against 20.1 and 20.0 s cold, and 15.6 and 15.1 s against 14.7 and 12.6 s warm.

| What | Small, before | Small, after | Large, before | Large, after | Large, after, on disturbed hosts |
|---|---|---|---|---|---|
| generate | 2.3 s | 3.0 s; 3.2 s | 14.8 s | 13.0 s | 13.9 s; 17.8 s |
| plan | 1.8 s | 1.5 s; 1.7 s | 4.7 s | 5.7 s | 6.7 s; 4.7 s |
| replay | 15,069/s | 16,972/s; 17,756/s | 96,175/s | 78,614/s | 46,909/s; 37,098/s |
| status | 0.6 s | 0.7 s; 0.5 s | 0.5 s | 1.1 s | 1.0 s; 0.9 s |
| capture verify c | 0.5 s | 0.7 s; 0.5 s | 0.6 s | 1.1 s | 1.0 s; 1.0 s |
| restore c | 1.3 s | 1.7 s; 1.6 s | 1.1 s | 1.9 s | 1.6 s; 2.0 s |
| graph | 0.7 s | 0.8 s; 0.6 s | 1.3 s | 1.5 s | 1.4 s; 2.1 s |
| capture export | 0.9 s | 1.1 s; 0.7 s | 2.3 s | 2.4 s | 2.3 s; 3.4 s |
| capture import | 1.6 s | 1.6 s; 1.4 s | 4.3 s | 5.2 s | 4.3 s; 6.9 s |
| plan of the import | 1.8 s | 1.2 s; 1.0 s | 2.6 s | 3.3 s | 3.3 s; 3.0 s |
| plan --objects table | 1.7 s | 1.4 s; 1.0 s | 2.0 s | 3.1 s | 2.9 s; 3.2 s |
| plan --objects database | 1.4 s | 1.1 s; 0.9 s | 1.7 s | 3.0 s | 2.6 s; 2.1 s |
| replay, stale-read | 7.3 s | 5.6 s; 5.5 s | 45.0 s | 50.4 s | 63.5 s; 58.8 s |
| mismatches | 2.0 s for 7,815 | 1.5 s for 8,414; 1.4 s for 10,131 | 30.2 s for 1,404,117 | 13.1 s for 1,396,476 | 17.4 s for 1,398,959; 16.0 s for 1,379,307 |
| explain | 1.2 s | 1.3 s; 0.9 s | 2.4 s | 1.5 s | 2.2 s; 1.9 s |
| report | 1.8 s | 1.8 s; 1.6 s | 19.5 s | 7.8 s | 10.5 s; 10.7 s |
| compare | 0.7 s | 0.8 s; 0.8 s | 0.7 s | 0.9 s | 1.0 s; 1.0 s |
| down | 0.8 s | 1.0 s; 1.3 s | 0.8 s | 1.2 s | 1.1 s; 1.5 s |
| up | 4.7 s | 4.4 s; 4.9 s | 4.4 s | 6.0 s | 5.1 s; 6.3 s |
| pgbench -i -s 2 | 2.8 s | 1.7 s; 2.8 s | 1.9 s | 1.6 s | 2.6 s; 4.6 s |
| capture start | 1.2 s | 0.9 s; 1.2 s | 1.0 s | 1.5 s | 1.4 s; 1.5 s |
| simple, select-only | 7,774/s | 11,872/s; 6,884/s | 24,383/s | 24,467/s | 16,290/s; 16,465/s |
| simple, simple-update | 1,170/s | 1,492/s; 1,293/s | 3,324/s | 4,184/s | 3,878/s; 2,836/s |
| capture stop | 0.9 s | 0.8 s; 0.8 s | 1.2 s | 1.5 s | 0.9 s; 0.9 s |
| replay simple | 4,542/s | 5,147/s; 5,255/s | 29,203/s | 28,376/s | 16,738/s; 19,241/s |
| extended, select-only | 14,744/s | 13,258/s; 9,737/s | 22,342/s | 28,918/s | 17,872/s; 20,779/s |
| extended, simple-update | 1,741/s | 1,884/s; 1,837/s | 3,937/s | 5,332/s | 3,657/s; 4,683/s |
| replay extended | 6,998/s | 6,959/s; 8,585/s | 21,288/s | 50,794/s | 41,860/s; 52,972/s |
| prepared, select-only | 14,732/s | 9,631/s; 20,535/s | 24,086/s | 32,236/s | 22,687/s; 19,722/s |
| prepared, simple-update | 2,553/s | 1,952/s; 2,938/s | 5,312/s | 4,859/s | 2,701/s; 2,823/s |
| replay prepared | 10,130/s | 11,932/s; 14,684/s | 60,981/s | 55,787/s | 40,818/s; 40,111/s |
| copy: COPY FROM | 0.3 s | 0.4 s; 0.4 s | 4.4 s | 3.8 s | 3.1 s; 4.4 s |
| copy: COPY TO | 0.2 s | 0.2 s; 0.2 s | 2.2 s | 1.9 s | 1.1 s; 2.0 s |
| copy: capture stop | 0.9 s | 1.2 s; 1.0 s | 1.1 s | 1.4 s | 1.2 s; 1.0 s |
| copy: replay | 2.9 s | 3.4 s; 2.7 s | 42.5 s | 11.8 s | 11.3 s; 13.0 s |
| scan-heavy: generate | 2.9 s | 4.0 s; 3.2 s | 21.3 s | 21.7 s | 29.8 s; 34.6 s |
| scan-heavy: plan | 3.7 s | 2.4 s; 1.8 s | 7.7 s | 6.3 s | 7.9 s; 8.2 s |
| scan-heavy: replay | 10,443/s | 12,000/s; 10,866/s | 37,781/s | 50,824/s | 33,209/s; 29,605/s |
| long-transactions: generate | 3.4 s | 2.6 s; 3.2 s | 16.5 s | 12.8 s | 15.2 s; 14.3 s |
| long-transactions: plan | 2.4 s | 1.5 s; 2.1 s | 4.5 s | 5.3 s | 4.5 s; 4.1 s |
| long-transactions: replay | 13,426/s | 22,242/s; 14,671/s | 102,309/s | 96,519/s | 54,181/s; 86,894/s |
| session-churn: generate | 2.8 s | 2.5 s; 2.8 s | 10.7 s | 11.3 s | 14.6 s; 15.0 s |
| session-churn: plan | 2.0 s | 1.7 s; 1.5 s | 4.5 s | 5.4 s | 5.5 s; 5.0 s |
| session-churn: replay | 16,609/s | 12,558/s; 14,310/s | 77,186/s | 99,321/s | 63,218/s; 78,544/s |
| commit-storm: generate | 2.1 s | 2.3 s; 2.9 s | 12.8 s | 8.3 s | 10.2 s; 12.3 s |
| commit-storm: plan | 1.4 s | 1.8 s; 1.7 s | 5.5 s | 4.1 s | 3.3 s; 4.0 s |
| commit-storm: replay | 19,520/s | 17,590/s; 20,048/s | 66,501/s | 87,907/s | 73,752/s; 84,598/s |
| big-rows: generate | 1.7 s | 1.8 s; 2.4 s | 6.3 s | 5.1 s | 5.1 s; 10.5 s |
| big-rows: plan | 1.3 s | 1.3 s; 1.7 s | 2.3 s | 3.3 s | 2.3 s; 2.9 s |
| big-rows: replay | 3,051/s | 3,109/s; 3,324/s | 20,202/s | 21,572/s | 15,931/s; 16,166/s |

## A large COPY

Production took 750,000 rows in 4 s, and the replay took 42. There were three causes.

1. The sequencer hashed every key of the 45 MB commit, and its loop stalled for longer than the followers wait. It was deposed, which ends
   a replay's attempt, and the next attempt sent the same commit. A commit of over 32,768 rows now keeps its keys as one sorted list.
2. An agent traded with its gateway less often when few steps came back. A COPY's step is a whole page, so it got three pages in
   128 ms, or 6 MB a second. A lane that uses up its pages now counts as busy.
3. Hashing was only half of the stall. Decoding, encoding and copying the commit into memory that had never been touched still cost attempts.
   Cutting that further would only move the cliff to a larger commit. So a client now announces a commit of over 8 MiB to every voter, and they put
   elections off by a second for each 15 MB. If the sequencer really dies then, its successor comes that much later.

Three fresh clusters each, with two replays on each:

| | First replay | Second | Attempts lost in all |
|---|---|---|---|
| Before | 26.2, 35.1, 26.8 s | 16.4, 7.0, 17.1 s | 9 |
| With 1, and a first form of 2 | 12.0, 8.7, 18.2 s | 3.7, 3.6, 7.3 s | at least 4 |
| With all three | 6.9, 6.5, 7.4 s | 3.6, 3.4, 3.8 s | 0 |

## Millions of mismatches

Reading findings, searching the plan, first causes and JSON took turns, on little more than one core. Five batches now run side by side,
and only first causes and printing keep their order. For one run of 904,207 mismatches, with the same bytes of output:

| | Before | After |
|---|---|---|
| `mismatches` | 18.2 s | 12.1 and 7.5 s; 7.6 s with a heap of 1 GB |
| `report` | 13.6 s | 5.4 s |

The cost is not linear. Each batch searches back for the commits that its requests read from, as far as the capture's start. With 20 million
requests and 8.2 million mismatches, the replay took 121 s and its report 87 s, which is 94,000 a second against 167,000 above. At nine times that
size the report would outlast the replay many times. So a report now groups the first two million mismatches, which hold the earliest causes,
and counts the rest. A second fault that first shows after those is missing from it. `mismatches` still traces every one, and still
slows down with the capture's size. The cure would be one forward pass that keeps each row's last commit. It was not built.

## What is left

- **Short work pays for cold processes.** A fresh cluster replays the small input about five times slower per request than the large. A launcher's class
  cache cut the processor time of starting 21 nodes from 50 and 54 s to 37 and 41 s, on the shared machine. The compilers' warm-up remains.
- **pgbench's modes only seem to differ in replay.** They run in the table's order on one cluster. Replayed in turn three times, they ended at
  3.2, 3.2 and 3.0 s for 224,000 requests.
- **scan-heavy is the slowest shape of small rows.** Its critical path is 1.6 times hot-row's, and the gateway's profile is flat. Not changed.

## What a first use found

Following the README and making ordinary mistakes found worse than the timings did. These are fixed:

- `capture delete` removed a capture under its running replay.
- A JVM that could not start, or an uncaught error in a command, exited with 1, which means regressions.
- A gateway out of open files hung new clients. It now keeps a reserve, and refuses them by name.
- `sslmod=verify-full` in a server's URL was ignored. A password with an unescaped `@` and `/` was taken for a host and a
  database, and part of it was printed.
- `down` stopped nothing once `cluster.toml` had a typo.
- With nodes down, commands waited without saying for which.
