# A true limit in the report

## The problem

`speed.limit` said `database` for a job queue's replay, where 61 requests waited for the graph and 2.6 were in the database. It took the critical path at the run's mean latency.
The path had 18% of the steps, so that gave 47% of the run, just under the half that `graph` needs. But a path runs through the slow statements: fetches, routines and commits.

## The options

| Rule | Outcome |
|---|---|
| `graph` whenever most requests wait for it | Wrong for many sessions. A full server with 50 requests in it had 505 waiting for the graph. |
| Compare the requests in the database with the server's cores | PostgreSQL does not tell its cores. |
| Trace the chain that took longest in the run itself | Exact, but each gate would have to keep and save each request's last predecessor. Not built. |
| **Weigh the path's sample by each statement's own latency** | Needs nothing new in a stored run, so old runs get it too. |

One replay each, on four cores of a busy machine that held the server and the nodes, with 64 sessions:

| Load | In the database | On the graph | The path's share of the run, at the mean latency | At its statements' | Limit |
|---|---|---|---|---|---|
| A job queue | 3.6 | 52 | just under 50% | 64% | `graph` |
| Feeds through a view | 4.1 | 58 | 58% | 73% | `graph` |
| Procedures | 4.0 | 59 | 116% | 94% | `graph` |
| Advisory locks | 5.8 | 55 | 56% | 99% | `graph` |
| `shop` | 22.5 | 23 | 50% | 39% | `database` |
| `orders` | 8.5 | 49 | 36% | 34% | `database` |
| `hot-row` | 39 | 21 | 74% | 76% | `database`, since few waited |

A sliced run now leaves its loading out of that share, and divides the path by its servers and not its slices.

## A second wrong answer

Eight slices of `orders` on separate machines were said to be limited by the replayer, whose busiest thread was a quarter busy. Ready requests had waited 2,887 s in all, against 4,657 s in the database.
But their median wait was 22 µs, and their mean 1.2 ms. They come in bursts, probably when a commit of the hot row frees hundreds of sessions. So that rule now also needs a median of a tenth of the mean.
The tenth is a guess from this one run. No replay with a really full gateway was run against it.

## What is still inexact

The plan's path is the one with the most steps, and not the most time. A step's tries and mending are not timed. So `chain_seconds` is usually too low.
Where a run alternates between bursts that fill the server and a chain that leaves it idle, neither word is the whole truth, and `speed.time` has both figures.
