# Slowing a start's copy

A start on a nearly full server put its clients far behind, since its readers took half of the cores whatever the load.

Reprise cannot see the server's processors or disks, and a managed service shows neither. Any user can count the sessions that hold a snapshot, though. At a given rate, that number
grows with latency. So a reader rests while it is over twice its lowest average, plus four.

A start of 1 GB, beside 32 clients at 1,421 queries a second, with everything on 4 cores. Recording's peak was 1,900 in the first two runs and 2,270 in the third, which flatters it. One run each:

| Design | Start | Clients' p50 | p99 |
|---|---|---|---|
| No throttle | 23.7 s | 95 ms | 825 ms |
| Each reader rests until the queue is gone | 25.1 s | 29 ms | 356 ms |
| **And then only one goes on, and one more for each 3 calm seconds** | 31.7 s | 10 ms | 70 ms |

With rests alone, all readers woke together and built the queue again. On an idle server a start took 11 to 13 s with each design.

Comparing with the lowest single count was rejected untried: one quiet moment would slow a healthy server's copy for good.

Clients that run flat out are always busy, so they show no queue, and only lose rate. A piece is never interrupted, and a table of under 256 MB is one piece.
