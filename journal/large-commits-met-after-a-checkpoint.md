# Large commits arrived together as a checkpoint ended

**Found by** an independent model-run test of the fixes to the store's memory.

**How it showed.** Eight clients' large commits ran a nearly full store's nodes out of heap as a slow checkpoint ended, in 2 of 5 runs. Once, two nodes died again as they started.

**Cause.** A large commit asked for room once. While the log was full it was sent again and again, its place in `LargeCommits` lapsed, and the next was admitted. An election or a slow answer did the same.

**Fix.** Each sending asks for room. None is given while the log is full, and a place does not lapse while its commit is in the sequencer.
A repeat can now be told that it is too large, if its own first sending took the room. So the client then asks how that ended, and reports 54000 only if it did not commit.

**Cost.** A repeat waits its turn again. A large commit that meets a full log waits for the checkpoint, and no longer gets 40003 after 30 s.

**What remains.** In 1 of 14 runs since, at five times the load that the machine has cores for, one follower ran out of heap before any checkpoint. The others served on. The cause is not known.

**More slack.** `large-commits-fill-a-full-store` later ran a node out of heap in a full run. The collector's log showed how close it always was. Rows beyond a quarter of the heap now count 1.75 times against a commit's room.
In two runs each, the worst node's live heap fell from 227 and 220 MiB of 256 to 207 and 207, and its full collections from 109 and 105 to 23 and 26. So few runs cannot show that the failure is gone, and it stays a known issue.

**Tests.** `LargeCommitsTest`, and `store/_large-commits-meet-a-checkpoint.sh` by hand.

## What no share counted

In a histogram nearly all of the heap was byte arrays: 176 MB on one node, and 162 and 163 on the others. Reading found four holders.

| Holder | Now |
|---|---|
| Each link kept two buffers of up to 4 MiB, and a sequencer has five feeds. The lower limit above had put these commits at about that size. | Each keeps 1/1,024 of the heap, from 256 KiB to 4 MiB. |
| `Batcher` kept its buffer for entries of up to 4 MiB, which had grown by doubling. | It keeps 1 MiB. |
| `Segment` copied each entry once more to write it. | A large one is written from its own array. |
| At a start, three shards and the ledger each read a large entry from the disk at once. | They take turns. |

| One run each, with the quick compiler | Most MiB left by a full collection, under the commits | After the restart | Full collections, all nodes |
|---|---|---|---|
| Before | 194, 199, 203 | 178, 180, 204 | 56 |
| The first three | 169, 185, 193 | 182, 183, 217 | 44 |
| All four | 177, 182, 186 | 181, 181, 203 | 36 |

So a node has about 17 MiB more to spare under the commits, and no gain shows after a restart. The failure itself was never reproduced, so it stays a known issue.

## What heap dumps showed

Two more runs, at over ten times the load that the machine has cores for, did not fail. Full collections left 206 MiB of 256 at most. The second run dumped each node's heap after its first six, and the fullest dumps held this:

| Holder | MiB |
|---|---|
| The latest rows, with their leaves' slack | 116 |
| Old versions, whose share is 32 | 47 |
| One commit of 6 MiB: arriving, in the log's cache, and waiting for the disk | 18 |
| All else | 13 |

Old versions outgrow their share in two ways. It does not count the leaves' slack, and the leaves held 41 MiB of versions, probably because garbage waits for a leaf's next sweep.
Those 15 MiB do not fill the heap, and no dump is of a failure. So nothing was changed, and the cause is still unknown.
The commits of `_large-commits-meet-a-checkpoint` had come to be refused as too large. They now have 3,000 rows, which is just under the limit.

[Dumps of a failure](bug-old-versions-outgrow-their-share.md) later led to a fix.
