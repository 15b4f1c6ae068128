# Rows, checkpoints and the store's speed

All figures are from one 32-core VM that other builds shared, at load averages of 39 to 74. Three store processes shared
one disk. The command is `mvn -Pquick test -Dtest=StoreBenchmark`, except where noted.

## Checkpoints go into the log

A full replay logs several times its rows, on each of three voters, so the log must be cut. The usual design gives each shard
a snapshot file and the ledger another. Each then needs its own checksums, its own transfer to a node with an empty disk and
its own rule for an old one. We did not build that.

Instead the sequencer writes its state into the log, then copies the rows from the shards into the log between commits.
Shards need no disk, a reset is a checkpoint with no rows, and repair is ordinary replication. The price is that every
voter stores all rows, and that a restarted shard reads the whole log while the other copy serves.

| | |
|---|---|
| Checkpoint of 1 million rows, at about 500,000 requests/s | 3.7 s, with no election |
| Restart of all nodes to the first commit, 10 million rows | 19 s |

One trap showed on paper. If old segments were deleted one by one, recovery would have to skip ahead to the next origin, and a flipped
byte would make it skip to an unfinished checkpoint and claim a log that has no rows. So each origin's segments share a folder,
which one rename drops, and recovery never skips.

## Rows

Each leaf packs up to 64 rows and their old versions in one array, and drops old versions when it fills. Ten million
100-byte rows take 1.7 GB. In one thread, with a scratch loop over `MemoryStore`:

| Point read | CPU time |
|---|---|
| 100 rows, all in cache | 0.1 µs |
| Zipf keys as in the reference workloads | 0.9 to 1.1 µs |
| Uniform keys | 1.4 µs |
| Uniform keys, with `-XX:+UseTransparentHugePages` | 1.05 µs |

The aim was well under 1 µs, and it is missed for cold rows: one dependent memory miss took 0.37 µs on the same machine. A wrong
guess: finding a dense integer key's slot by subtraction, to skip the search in the leaf, changed 1.46 µs to 1.42. It was removed
before it was committed.

## One large map stalled the sequencer

Nothing is collected for 30 s after an election, so the conflict map reached millions of keys. The slowest snapshot took
465 ms, most of the 700 ms lease. We took rehashing and bulk removal for the cause, split the map into 256 and made each write
forget two old keys. In the next run the slowest snapshot took 50 ms. That run was shorter (30 s against 170 s), slower and had no checkpoint, so it
is not a clean comparison.

## Speed

Three runs with 3 reads a transaction and a tenth of requests commits:

| | Run 1 | Run 2 (1 million rows) | Run 3 |
|---|---|---|---|
| Load 10 million rows | 17.9 s | | 9.1 s |
| Digests | 0.33 s | | 0.20 s |
| One session, p50 of snapshot, read, commit | 32, 40, 663 µs | 61, 62, 619 µs | 77, 77, 591 µs |
| 1,000 sessions, requests/s | 446,000 | 577,000 | 329,000 |
| A commit while the sequencer is paused | 1.03, 1.09 s | 1.04, 1.06 s | 1.21 s |

`slow:TABLE:20` moved a statement's median from 53 to 65 µs. A timer is too coarse for 12 µs, so the end of the delay is polled for.

A ticket's snapshot starts no log entry: its record waits for the next commit, or at most 200 ms. So a read-only replay
syncs five times a second.
