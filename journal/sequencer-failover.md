# Replacing a lost sequencer in half a second

## Problem

When production's sequencer was lost, requests waited for up to 1.4 s. The target was 0.6 s, with no needless election under
load. The time was all waiting:

| Wait | Was | Is |
|---|---|---|
| A follower suspects the sequencer | 950 ms, and up to 250 more at random | 350 ms, and up to 50 more |
| Two rounds of votes and the first entry, with three syncs | about 10 ms | the same |
| A gateway's next report finds the new sequencer | up to 100 ms | up to 10 ms |
| Its failed calls are sent again | 100 ms after a pause, up to 100 after a kill | at once |
| Its first read from the paused node's shard times out | up to 150 ms | none: it avoids that shard |

## Options

| Option | Why, or why not |
|---|---|
| Elect at once when the sequencer's port is closed | It does nothing for a pause or a power cut. And a refusal does not prove that the lease is void: a firewall can send one. It only [ends a follower's patience](#not-for-the-test-store). |
| The sequencer asks for a promise that fits its own stalls | The lease would vary too. A voter that restarts forgets a long promise and is then given a short one, so safety would need a new argument. Not built. |
| A fixed short timeout | A sequencer on a crowded machine would be replaced at every stall over 350 ms. `aSequencerWhoseStallsGrowIsWaitedFor` shows that case. |
| **A fixed short promise, and a follower that waits twice the longest recent silence** | Chosen. Safety rests on the same two constants as before, at the same ratio: 240 and 300 ms, where they were 700 and 850. Only a choice of when to campaign adapts. |

A follower starts with the old timeout, since a cold JVM stalls most, and reaches the shortest after 7 s without a stall. It never
waits longer than the old one.

## Measured

`bench/failover --rounds 4 --up "--gateways 2"`, with 6,000 connections at 25,000 requests/s. The machine has 32 cores, and other work
kept its load average between 20 and 80. The figures are each fault's longest request, in ms.

| | Killed | Paused | Needless elections |
|---|---|---|---|
| 69c59b6 | 1,249, 1,327, 1,383, 1,215 | 1,214, 1,371, 1,267, 1,113 | none in 96 s |
| The voters' timeouts alone | 572, 440, 466, 498 | 691, 590, 564, 615 | none in 120 s |
| With the three changes in the gateway | 489, 541, 429, 384 | 456, 431, 495, 496 | none in 120 s |
| 73513cd, with the gateways' caches, at a load average of up to 95 | 466, 548, 427, 464 | 447, 487, 454, 425 | none in 120 s |

The gateway's three changes were not timed apart. They matter for a pause, where nothing tells a gateway that its calls are lost.

## Not for the test store

At first both sides had the short timeout. That was wrong. A new test sequencer stalls for 0.6 to 2.2 s in its first collections, while its heap is first
touched. On virtual machines of 8 cores, one or two of 16 databases then lost an attempt in each run, and on the crowded machine two of three
runs did. In production an election is cheaper than such a stall, and in a replay it is dearer. So a test store waits 950 ms, as before.

That would also have made a killed sequencer cost a second. So after 350 ms of silence a follower calls both others. A refused call shows a dead process,
and it then campaigns at once. The promise still has to end first, so safety does not rest on the refusal.

## What it costs

- Heartbeats go out every 50 ms, where they went every 100.
- One heartbeat is under way at a time, so the lease has gaps once voters are more than about 110 ms apart. It was 300 ms.
- A first stall of over 350 ms that nothing foretold causes an election. In production that costs clients less than the stall would have.
- A commit of over 2 MiB now warns the voters, where the bound was 8 MiB.
