# Headroom

**Problem.** A paced replay says only that a server kept one pace, and a flat-out one has latencies that no user would accept. Neither sizes hardware.

| Option | Result |
|---|---|
| The flat-out rate alone | It misled below: the first run on cold nodes gave 249 requests a second on two cores, and the next 333 on one. It only picks the first speed. |
| One run whose speed rises | Each speed would get other requests, and inherit the backlog of the last. Not built. |
| **The same stretch at several speeds, by bisection** | About eight restores. |

A trial keeps up by its 90th percentile of lateness, and not by the report's 99th. An overload makes requests ever later, so both see it, but a slice's logins delay the first few at any speed.

## Results

16 sessions scanned a table 100 times a second. The stretch was 5 s, and the server shared its cores with the nodes. Each was run once.

| Server's cores | `speed` | `limit` | Requests a second there, with the run's start and end |
|---|---|---|---|
| 2 | 9.18 | `database` | 572 |
| 1 | 3.4 | `database` | 267 |

The first overstates. Its trial lasted 0.55 s, in which 100 ms of lateness hides an overload of a fifth. With the default minute that would be 2%.

## On an application, and on the store

`bench/headroom --seconds 12` recorded shop at 3,000 requests a second. Reprise had 6 other cores. Each row is three new captures.

| Server's cores | `speed` | `limit` |
|---|---|---|
| 2 | 1.92, 2.4, 2.58 | `database` |
| 1 | 1.19, 1.23, 1.27 | `database` |

On the store, one run of `hot-table` on four busy cores gave 2.14, or 52,600 requests a second. Its first, flat-out trial made only 14,700, on cold nodes.

A trial of 0.6 s once reported 14 times production's rate at speed 23.6, since its start and end were counted. A paced trial's rate now comes from its schedule and its lateness, and the summary warns of a trial under 3 s.
