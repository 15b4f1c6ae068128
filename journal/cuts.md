# The state at a cut

## Problem

A slice starts from production's rows at some request. A capture had only its base, so it needed every commit's rows as well, within 60 bytes a
request and at next to no cost to production. And a restore took 8 s and 10 core-seconds in the command, which decoded every row. Sixteen
test databases would have queued behind that one process.

All times below are from one machine of 32 cores that was busy with other work, at a load of 30 to 80, unless they say otherwise. Like runs differed by up to twice.

## From the gateways or from the log

Both were built. Commit 6e8707d has both, chosen by `REPRISE_ROW_CHANGES`, and each gave a consistent sliced replay.

- **Gateways.** A gateway already has each write set and its hash. It copies the rows into a block, which a worker compresses.
- **Log.** One of production's shards sees every committed record, and writes the same blocks.

`bench/capture --part peak --rounds 12` with two gateways, at about 48,000 requests/s:

| Row changes | What all of capture takes off the peak rate | Where the work shows in a profile |
|---|---|---|
| none | 4.3% ± 2.2 | |
| from the gateways | 4.6% ± 3.9 | about 0.2% of each gateway's loop |
| from the log | 4.9% ± 3.3 | 8% of one shard's samples in Java code |

The benchmark cannot tell them apart, and the profiles say why: only one request in eleven is a commit that writes. So durability decided.
A gateway's changes share the fate of its requests, and its seal lists both. The shard would be one more process that must live through the
whole capture. If it restarts after a checkpoint, the commits that it missed are gone from the log. Holding the log back for it would let a
capture fill production's disks. The log does have one advantage: it could drop a row's older versions before storing them.

For 180 million requests of hot-row, the 16.4 million commits take 675 MB, or 3.75 bytes a request. The whole capture takes 31.9, result rows
included. An update stores its whole row, so wide rows cost more: big-rows takes 147 bytes a request in all.

The changes have a buffer and blobs of their own. In the requests' blocks, reading them would have meant fetching 5.7 GB in place of 0.7. And one
`UPDATE` of a large table, which is a small request, would have overflowed the requests' buffer and made a gap. Now it only costs the capture
its cuts, which a replay can supply.

## Digests at a cut

| Option | |
|---|---|
| Store a hash of each replaced row, so that digests are sums of differences | Not built. It adds 8 bytes a row that do not compress, and work for production. A `TRUNCATE` does not know what it replaces. |
| Take the digests from the restored database | Not built. It would verify a restore against itself. |
| **One pass that keeps a hash for each key** | It needs nothing from production, and gives any number of cuts for the same price. |

The pass goes on to the capture's end, where its digests must be production's. That does not prove a value that was overwritten later, since
write-set hashes cover only keys. Such a value is what the gateway sent to the store, and the recorders' hashes cover it from there. Only a bug in
the encoding could alter it, and it would then look like a regression.

## Loading

The base's parts go into the store's log as they are, so each voter syncs 156 MB where it synced 1.1 GB. The changes are read newest first. The first
version that is met of a row is then almost always its last, so the loader keeps keys and no rows. Moving on from an earlier cut is the same
work with another lower bound.

Blobs are parsed side by side in rounds of 48 MB, and then 16 groups of tables are worked on side by side. No lock is needed, and the
simulator runs it unchanged.

| Change | Gain |
|---|---|
| Compressed parts, loaded by a store node | `restore` of 10 million rows: 5.8 and 8.2 s in the last release, and 2.3 to 2.7 s now, with a check of the digests that it did not have. All processes together use 14 core-seconds, where they used 35 to 44. |
| A shard copies a value once, and only if it holds the row | Included above. By itself it was within the noise. |
| Remembering each leaf's digest until the leaf changes | Finding that a store already holds its cut: 0.4 s to 0.03–0.2 s |
| Using the rounds' buffers again | On new nodes, finding the cuts went from 12.9 to 6.9 s and restoring the last from 14.6 to 9.7 s, though the first run was being profiled. The collector's time in the whole benchmark went from 27 to 10 core-seconds. On warm nodes, finding the cuts went from 5.0 to 3.2 s. |

Running sums in the shards would make a digest free. They were not built, because they would still be right if a shard lost a row.

### Against the limits

| | Limit | Measured |
|---|---|---|
| The base | About 0.8 s: each shard decompresses 1.1 GB on its one loop | 1.8 to 3.5 s. The rest is placing 6.7 million rows one at a time, and new memory. |
| Finding the cuts | 2.2 s to fetch 830 MB at 3 Gbit/s | 3.2 s warm and 6.9 s cold, with no network |
| Sixteen first restores | 7 s for 8 GB from three recorders at 3 Gbit/s each | 9 to 14 s on separate machines, before the buffers were used again |

Storing net changes between cuts would bring those 8 GB down to about 5. It was not built. On separate machines, finding the cuts took 11 to 13 s, and with the
restores it was over before the 28 s plan was.

For `--from` nothing hides them. There it took 22 and 24 s for the 50,000 requests after request 179 million: 10 s for the cuts, 10 s for the restore and 2 s for the
replay. The next step would be to run the first two at once.

## Captures without row changes

A whole replay on an unchanged store commits what production did, so its gates keep their write sets, by request ID. Equal final digests alone
would not do: a regression can write a wrong value and overwrite it. So they are adopted only after a consistent verdict.

## Wrong guesses

- A restore seemed to take 0.9 s. It had returned when the log held the rows, and the shards were 2 s behind. It now ends with their digests.
- The first capture format has no count of commits, which was read as zero. So its empty row changes looked complete. The check against the final
  digests caught that, and the run was `inconclusive`. Such a capture's commits are now counted from its requests.
- Hashing and cache misses were expected to set the pace of a pass. At full size the collector's pauses were a fifth of the time, since everything
  lived just long enough to be copied. A capture a fifth as long had not shown it.
