# Checkpoints of the orderer

## The problem

A planner that took over ordered again from the first manifest: 193 s of lag after 15 minutes of `orders`, and by extrapolation an hour at the full size. No raw block could be freed, since any might be read again.
The state is over 300 classes, which most changes to ordering touch. A codec for each would soon lack a field, and nothing would say so.

## Decisions

**The whole graph, by reflection.** Kryo writes whatever a `LiveOrder` reaches. `OrderingTest` reloads after every segment and demands the same bytes, so a new field is covered with no further work.
`StateCodecTest` walks the declared types too, since the saved streams do not reach every class. The bytes are keyed by build, and have no format version.

**Shells first.** Kryo's own walk is depth first, and gives null for a record that is reached through itself, as `Timeline.Entry` is. So an ordinary object is written as a shell, and its fields follow from a queue.
That took a serializer for fields of our own, which also needs neither `Unsafe` nor opened modules. Apache Fory was not tried.

**The schema and the effects by value.** The first plan was to name them by key. But an open transaction's effects may be from before a schema change, and its footprint points into them by identity.
On `orders` a checkpoint holds about 230 of them, among 600,000 objects. Most of the rest are 1,800 statements that wait beyond the seam.

**Hash tables keep their length.** A `HashMap` that has shrunk iterates in another order than a new one with its entries. Reading every loop for that would have to be repeated at each change. Its spliterator tells the length.

**No additions for old values and look-ups.** Storing them would cost the recorders 24 bytes an entry, which do not compress, and a new planner would still have to hash them all.
The row changes are those additions, at 5 bytes a request. So a takeover reads them once. That time grows with the capture: 0.4 s for 500,000 requests on four busy cores, against 8 s to order them.

**By cost, not by count.** A checkpoint comes once 2 s of work would be lost, and takes at most a ninth of the time. The order's bytes do not depend on when. A short capture has none.

**A final order concedes.** A withdrawal needs all raw streams. So the sealer agrees that a generation is the last before it frees any, on the key that a withdrawal would take.
Until then every answer is as exact as before. Afterwards a new parent, key or namesake costs a fence and a doubt, where a wrong order can only give a false mismatch.
An exact rule would have to rename the open transactions' locks and every taint. It was not built, and a lost slot and a few rarer causes still end the capture at their seam.

## The heap

A walk of the state every two segments, by owning field, named what had grown by 50 MiB in 19 million requests.

| Owner | Bytes a request | Now |
|---|---|---|
| `CutSurvey.lockers`, boxed longs up to 200,000 entries | 1.4 | Cut at the oldest open transaction |
| `VisibilityHorizons`, up to 8 MiB of longs | 0.5 | As before. Fewer buckets would begin doubts sooner. |
| `RecordedXids.lowestNext`, ten boxed pairs a second | 0.14 at 4,000 requests a second | Cut at the oldest open transaction |

The walk saw 500,000 requests, and these do not add up to 50 MiB, so the planner's other work may have the rest. Bits for transaction IDs and the list of blocks still grow, by about 0.1 bytes a request.

## Speed

`bench/postgres-order order --live MILLISECONDS` runs the planner's own code on a saved load, with such a round trip to recorders in memory. It has no limit on bandwidth.

A step read each raw block for its statements, its texts, its records, and again for each question about neighbours. `SegmentCache` reads it once, 32 at a time.

| 500,000 requests of `orders`, 25 ms, four busy cores, second round, one run | Bytes read a request | Requests a second |
|---|---|---|
| Before | 457 | 31,700 |
| With the cache | 88 | 50,600 |

A checkpoint there has 1.3 to 1.8 MiB, and takes 0.35 to 0.55 s to write and 0.2 s to read. Its profile is flat: a third is the table of identities.

## One long statement

It still holds the order back, and the case `long-statement-holds-the-order` is open. [Running it early and judging it late](ordering-by-segment.md#what-was-not-built) has one more obstacle than was known.
The server holds a probe's answer back until the statement behind it ends. So a gateway knows a running query's snapshot only if it has pinned it, and not under REPEATABLE READ, which reports often use.

## Wrong guesses

- The first reload of `depot` read garbage. The test still encoded batches on other threads while it wrote, which a planner never does.
- Each `Effects` held its whole `Analysis`, through a lambda that read two of its fields. The checkpoint found that by refusing it.
- A planner that read row changes for a minute would have counted as hung, and two would have replaced each other for ever. Its reads now count as progress.
- A statement that first needs a look-up late in a capture has all row changes read again. On `orders` that ended after 250,000 requests. It is not fixed.
