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
- A snapshot that the store has given up may still be answered from the cache. The answer is exact, and the 72000 comes later or never.

## A fault that it uncovered

The new message changed the course of `oneThatArrivesMinutesLateIsRecordedOrFenced`, which then found a gap. A commit arrived after a partition of
two minutes, when its gateway's snapshots had long been let go. It won, since nothing had been written. The sequencer then forgot it before the
gateway had connected again to ask. Now a commit holds its snapshot for its client, as a request for a snapshot does.
