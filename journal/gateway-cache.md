# A cache of rows for live clients

## Problem

A replay reads through a cache in the sequencer's process. If live clients had none, the replay would test a faster read path than the one
that production uses. And at the peak a gateway's loop is full, with about half of its time in sending messages.

## How a gateway follows the log

| Option | Why, or why not |
|---|---|
| The sequencer feeds it the log, as it does a shard | It would also get checkpoints' images and loads, and the sequencer would have to know of every gateway. A snapshot could overtake the log on another connection. Not built. |
| It polls for the next commits | Commits that are confirmed between two polls are a round trip late. Under load most snapshots would be ahead of the cache. Not built. |
| **A snapshot's answer brings the commits before it** | Chosen. It takes no message, the cache is never behind a snapshot, and an idle gateway costs nothing. |

The sequencer remembers how far it has sent each gateway. Otherwise each of the many snapshots under way would bring the same commits.
Timestamps have no holes, so a gateway sees by itself that it has missed one: after a lost answer, an election, a load or a long pause. It
then begins an empty cache. That one rule covers every failure, and `tools/mutants/gateway-cache.patch` shows that the simulation needs it.

## Measured

`bench/capture --part peak`, in its windows without capture: hot-row on 6,000 connections. One run each, on 32 cores with a load average of 30 to 50 from other work.

| | Without the cache | With it |
|---|---|---|
| 400,000 rows, one gateway: requests/s | 24,000 | 37,000 |
| Its loop's µs a request | 41.1 | 26.4 |
| 4 million rows, two gateways, with only two rounds: requests/s | 47,100 | 60,300 |
| Their loops' µs a request | 41.2 | 33.5 |

## What it costs

- Up to 1/16 of each gateway's heap, and 2 MiB on the sequencer.
- Every gateway that serves applies every commit, and the sequencer sends each commit to each of them. So this part does not get cheaper with more gateways.
  It was not measured with more than two, or on a load that only writes.
- A transaction loses the cache after 0.1 to 0.2 s, for the reason below. What that costs was not measured.

## Reads that no replay could repeat

At first the cache also answered for a snapshot that the store had given up. The answer was exact, so we took that to be harmless. But a test store keeps production's
share of old versions plus the run-ahead, which is enough only if production refuses what is older. In one seed of the simulation, with heaps of 2 MiB, a transaction read from the cache
after 1.3 s of idleness, long after the shards had dropped its snapshot. The replay needed a shard for that read, and ended with "snapshot too old" in every try.
Our first guesses were the run-ahead and the shares of the heap. A trace of commits and allowances showed that the run-ahead kept its budget.

| Option | Why, or why not |
|---|---|
| The replay skips such a read | It would hide a result. |
| The sequencer tells gateways its horizon | A gateway that is cut off would never hear it. Not built. |
| The gateway counts the bytes of the commits that it applies | An idle gateway gets none. Not built. |
| **The cache serves only recent snapshots** | Chosen. It takes no message. The bound is the sequencer's tick of 200 ms, by which one shard may already lag behind another's horizon. |

## A fault that it uncovered

The new message changed the course of `oneThatArrivesMinutesLateIsRecordedOrFenced`, which then found a gap. A commit arrived after a partition of
two minutes, when its gateway's snapshots had long been let go. It won, since nothing had been written. The sequencer then forgot it before the
gateway had connected again to ask. Now a commit holds its snapshot for its client, as a request for a snapshot does.
