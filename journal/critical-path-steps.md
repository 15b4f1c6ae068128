# Where a step of the critical path goes

## Problem

hot-write has to take 208 µs a step and took 280 (replay-speed.md). Profiles were flat, and single runs on other VMs differed by more
than any change did. We needed to see the path itself.

## Method

A throwaway patch had each gateway log, for 600,000 steps, when a step was sent, when it finished, and which step it had last waited
for. Walking back from the last one gives the chain that really set the pace, and its time by kind of step. hot-write, with
5,000 rows a table, on 12 cores of a machine that other work shared. One run each; times are medians in µs.

| | Before, 2 gateways | Share | After, 3 gateways | Share |
|---|---|---|---|---|
| A commit that wins | 759 | 36% | 390 | 45% |
| A commit that loses | 896 | 9% | off the path | |
| A snapshot and its first statement | 440 | 20% | 123 | 19% |
| A later statement | 140 | 18% | 41 | 15% |
| A notice to another gateway | 172 | 10% | 63 | 13% |
| From one step of a session to the next | 32 | 6% | 15 | 7% |
| Requests/s, warm | 70,000 | | 149,000 | |

The first run also shared its cores with three other processes, so the table shows where the time was and not the size of the gain.
A cleaner comparison is [below](#old-against-new).

## What we found

**Polling was mostly off.** A shard used a quarter of a core, and a fifth of a gateway's time went to waking threads. A loop rests for 50
times the length of a slow yield, and a collector's pause or a stolen time slice looks like one: a 10 ms pause every second
turned polling off half of the time. A crowd gives slow yields back to back, so it now takes two within 10 ms. This is also why
like runs had differed so much.

**Polling was also off above five gateways,** because the rule counted the idle production side. Eight gateways ran at half the speed of
four for that reason alone.

**A send on loopback TCP takes 5 to 6 µs, and on a Unix socket 1.0 to 1.3** (a C ping-pong, polling). A turn of a gateway sends to as many as
seven peers, and every hop waits for about one and a half turns. Shared memory would be cheaper still. We left it: it is
plumbing of our own, and needs a shared file system or a fallback. An abstract socket name needs neither.

**A commit that loses waited for a sync of its own.** In a replay its winner is durable already, and it writes nothing, so its record
can ride in the next entry as a snapshot's does. That holds only for a commit that is *tried*: any other could, after a crash, win where it was
reported as lost.

**The disk thread parked between syncs.** A sync of 210 µs took 257 as the loop saw it, and 232 once the thread polled. That gave 6%.

## What did not help

A commit now takes about one and a half syncs, since it first waits for the one under way. A C program with 10,000 commits a second at
random times gave these mean times to the second of the voters' syncs, in three rounds on the shared disk:

| Voters that sync at once | Syncs under way on each | Buffered | `O_DIRECT` |
|---|---|---|---|
| 3 | 1 | 472, 383, 347 | 329, 339, 344 |
| 3 | 2 | 403, 452, 404 | |
| 2 | 1 | 348, 341, 324 | 257, 284, 328 |
| 2 | 2 | 376, 420, 403 | 426, 788, 340 |
| 2 | 3 | 499, 479, 437 | |

We had guessed that overlapping syncs would save the wait. The disk has one queue, so they only lengthen each other. Two eager voters
looked better here, so we tried that in the product a second time (the first is f776590): an entry took 457 µs against 374, because
the third's larger batches hold up the other two. `O_DIRECT` would save about 50 µs, and does not work on every file system.

A tenuring threshold of 1 did not shorten the collector's pauses. They cost each of seven JVMs about 1%, and any one stalls the path.

## Old against new

hot-write, 3 million requests, 4 gateways, three alternating runs on an otherwise idle VM whose host was crowded. The new side had all
of the above but the disk thread's polling and the rule for gateways, and carried the tracing patch.

| Requests/s | | | |
|---|---|---|---|
| ec29d76 | 30,700 | 40,700 | 47,700 |
| New | 107,300 | 101,600 | 117,600 |

The old code had made 100,000 on a quiet host, so most of this gain is that stolen time no longer turns polling off. We did not time
the changes one by one. docs/reference/performance.md has the smaller ratios of a quiet host, against `baseline`.

With polling on, the first 14 million requests of hot-row ran at a warm 363,000 a second with four gateways, 444,000 with six and
431,000 with eight (2f43999, one run each). The default became six. The full capture then took 342 s. At 3b06f48 it took 384 s. We did
not find out whether that is noise, or the price of syncing before a mark moves (replay-recovery.md).

The first full run of hot-write became a fault test by accident: other work used up the machine's memory, and the kernel killed the
sequencer at about nine tenths of the run. The verdict was consistent.

## Not built: urgent steps first

Only about 40% of the requests that a hot commit releases are needed for the next one, and the rest have 100 ms of slack. They
lengthen the gateways' turns just when the path runs through them, and their commits keep the disk busy when its commit arrives.
If the plan gave each step the position of its first successor in another session, a gate could run the earliest deadline first and
send other commits along with urgent ones. A commit would then take one sync on an idle disk, about 250 µs. This is the next thing to try.
It changes the page format, and makes latencies in a flat-out replay depend on a request's place in the graph.

## A slower day

At 2947e1e the full hot-row took 479 s and hot-write 816 s, against 403 and 586 s at a96d4ec. Generating them, whose code had not changed, took 10 and 12 minutes in place of 7, though partly beside tests. On another
machine, a96d4ec and fdf1c28 took three turns at hot-write with 2.5 million requests: 84, 115 and 114 thousand requests a second against 115, 116 and 115. So we put the difference down to the machine. That was not shown at full size.

At 776fc70 hot-table planned in 67 s and replayed in 944 s, twice its times at a96d4ec. Its generation was as slow, at 16 minutes. Half an hour later the same build generated hot-row in 10 minutes, and replayed it in 470 s.
Meanwhile the two commits took three turns on another machine, at hot-row with 10 million requests: 228, 240 and 253 thousand requests a second for a96d4ec, and 248, 230 and 270 for 776fc70. So the code is no slower
there, and the planner's goal of a minute does not hold on a host at half its speed.
