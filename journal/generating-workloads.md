# Generating the reference workloads

## Problem

Scale runs need captures of 180 million requests whose results are real, without two hours of production each.

## Design

A `Client` decides what one session does and knows no driver. `generate` steps 6,000 of them through a heap of virtual
times, on the gateway's real sessions, the real SQL engine and a store in memory. `load` gives each a virtual thread and a
JDBC connection. Simulating one batch overlaps with encoding, compressing and storing those before it.

Requests take no virtual time. Made-up latencies would appear in reports as production's, so the capture holds none and
the report says so.

## Inserts and deletes

Deleting and inserting keys drawn by Zipf would leave half of the popular keys absent, and half of their updates would
write nothing. So a committed delete queues its key, and the table's next insert puts it back.

The test of the shares caught a leak in this: commits that write were 8.4% of `hot-row`, not 9 to 10%. An insert whose
snapshot was older than the delete still saw the row and did nothing, and the key was gone for good. It now goes back
into the queue, and the share is 9.2%.

The three workloads need different write shares outside the hot object (54%, 50% and 44% of a writer's statements) to
stay within 9 to 10%.

## Speed

All figures are from a 32-core machine shared with other work, at load averages of 20 to 65.

| `hot-row`, simulation alone, one thread | Requests/s |
|---|---|
| Default JVM | 365,000 to 393,000 |
| Transparent huge pages | 426,000 to 500,000 |
| Those and compact object headers | 377,000 to 409,000 |

With real recorders, 10 million requests of `hot-table` ran at 328,000 a second, after 13 s of loading tables. They took
35.5 bytes a request, 15.2 of them result rows: 6.4 GB a copy at full size.

The simulation alone made 180 million requests of `hot-write` in 8.2 minutes with huge pages. Its live heap stayed at
1.64 GB throughout. 9.2% of requests were commits that write, and 9.8% of those lost a conflict.

The aim was 600,000 a second, or five minutes, and is missed. The profile is flat: 56% in the engine's `execute` (20
points of that in the store's lookups), 14% in commits, 6% drawing statements, 6% in the heap of times. Moving the drawing
to another thread could save a tenth at most.

Two ways to run the engine on several threads were considered and not built:

- Run all statements of a slice of virtual time in parallel, and commit at its end. A slice with enough work is about
  10 ms, which doubles the length of a transaction and so changes the conflicts and the graph that are being measured.
- Run read-only transactions on replicas. Writing transactions hold over half of the requests, so the gain is under
  two, for twice the memory.

Several captures can be generated at once, since each keeps about two cores busy.

## Live

`load` held 6,000 connections to two gateways at 25,056 requests a second for 25 s, on 40 tables. Latency was 414 µs at
p50 and 49 ms at p99, at a load average of 43.

## A second look at speed

On a quiet virtual machine of 8 cores, 8 million requests of `hot-row` took 49 and 53 s, loading included. With transparent huge pages
they took 51 and 47 s, and with a fixed young generation as well 47 s. The capture had the same size each time. That gain is within the
noise, so the launcher's flags stay. The profile is as flat as before: no method has over 6% of the simulating thread, and the leaders are
cache misses in maps and in the row tree. Each value that a session writes depends on what it read, so the same bytes need that one
thread. Nothing was changed.
