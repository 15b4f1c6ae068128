# What live capture costs

## Problem

Capture may add 0.2 ms at p99 at 25,000 requests/s, and take 3% of the peak rate. Whole runs with and without a capture
differed by more than either among themselves ([separate-machines.md](separate-machines.md#live-capture)).

## Method

`bench/capture` keeps one `reprise load` running over 6,000 connections, and turns capture on and off under it. Each window with
capture is set against the mean of the windows before and after it, which takes slow drift out. The first round warms the code up and is
shown apart. So is the time that `capture start` and `capture stop` run, since they read every table. The tables have 1,000 rows, which
keeps a round at about seven seconds.

The earlier comparison flattered capture. A gateway hashed and sampled every result row whether or not it was recording, so the
side without capture paid part of capture's cost. It no longer does.

## On 32 cores

Six runs of `bench/capture --rounds 4 --warm 5`, three at af9a50e and three at b7335af, which do not differ on this path. Every node
and the load shared one virtual machine of 32 AMD EPYC cores, with four gateways. The intervals are 95%, over the 24 rounds.

| | Without capture | What capture adds: mean | Median |
|---|---|---|---|
| Peak rate | 87,000 to 95,000/s | **-6.3% ± 2.4** | -6.4% (-9.8 to -4.3) |
| p50 at 25,000/s | 0.20 to 0.28 ms | +0.002 ms ± 0.018 | +0.002 (-0.001 to +0.004) |
| p99 at 25,000/s | 0.9 to 3.5 ms | +0.10 ms ± 0.87 | -0.04 (-1.52 to +0.22) |
| Bytes a request, without rows | | 18.3 to 19.5 | |

**The peak target is missed.** The p99 target is not settled. Single windows differ by up to 6 ms either way, with capture or
without. In the first three runs the host kept the machine's cores waiting for 210 to 260 core-seconds, against 2 to 4 in the others.
The one run with no disturbed window gave 0.938 ms without and 0.952 ms with, or +0.02 ± 0.06. The first window after a start, on code
not yet warm at this rate, had a p99 of 1.7 to 6.4 ms.

## Where the 6% goes

At the peak a gateway's one loop is full, at about 23,000 requests/s. Flight recordings of one gateway on 8 cores, at that rate:

| | Share of the loop's samples in Java code |
|---|---|
| Stamping, and handing requests to the stream | 7% |
| Sorting, encoding and compressing blocks | none: a worker does it, and has a fifth as many samples as the loop |

So moving block sealing or compression gains nothing, and replies do not wait for them. The stamping samples lie on first reads
of objects that have gone cold: with 6,000 requests in flight, a request's statement, arguments and earlier touches were last read tens
of milliseconds ago.

Commit 9d884e2 avoided the two most sampled reads. It kept each session's last keys as numbers, and put a bit mask before the footprint's
search for duplicates. Stamping went from 6.2 to 7.4% of the samples to 5.8 to 7.4%, in four recordings each: the misses moved to the next reader of
the same objects. It was taken back.

Not built: sizing a request for the stream's buffer when it arrives and is still warm, which is two fifths of stamping's samples, and
several loops in a gateway of the store. Neither is likely to halve the cost by itself.

## More rounds, on 8 cores

To settle p99, the paced part ran for 90 and for 70 rounds of 3 s on two virtual machines of 8 cores, the first with 9d884e2. It did not
help. Their hosts were busy, and p99 without capture was 17 and 14 ms. The median round added 0.16 ms (-0.10 to +0.48) and 0.15 ms (-0.61 to +0.68).

With the reference tables of 25,000 rows, `capture start` took 9 s and `capture stop` 3 s on such a machine, in three rounds. p99 was 33 and
29 ms while they ran, against 10 ms without capture. In the 2 s after the start it was still 21 ms. Why was not looked into.

## Taking the stream off the loop

Commits' row changes were added to the stream, at about 0.2% of the loop. Java code is about 28% of a full loop's time, and sending
is about half of it. Then two things were tried.

| Change | Result |
|---|---|
| Open transactions in a list, the footprint made lazily by the worker, and a constant size for each request | Capture went from 12.4 to 14.3% of the loop's Java samples to 10.6%. The cache misses moved to the next readers again. Only the list was kept, since a hash set draws an identity hash for each transaction. |
| The stream on a loop of its own (`HandedTape`) | The serving loop no longer sizes requests, checks sessions' order, encodes row changes or uploads. It hands over a list every 10 ms. |

`bench/capture --part peak --rounds 9 --window 3 --up "--gateways 1"`, once each, on 32 cores with a load average of 40 to 45 from other work.
The second row also has the list and [the gateway's cache](gateway-cache.md). They were not timed apart.

| | The loop's µs a request | Capture adds to those | Capture adds to the rate |
|---|---|---|---|
| Before | 41.1 | 6.1% ± 5.7, or 2.5 µs | -5.6% ± 4.9 |
| After | 26.4 | 4.5% ± 4.6, or 1.2 µs | -4.1% ± 6.3 |

**The target of 3% is not shown, and is probably still missed.** The intervals are too wide to prove even the gain. If capture's own time did
halve, the cache made each request a third cheaper, so the share fell less. What is left on the loop is hashing and sampling result rows, and
the footprint. Rows that fit in the sample could be hashed from it on the other loop. That was not built.
