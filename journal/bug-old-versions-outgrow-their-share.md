# Old versions took up to twice their share of the heap

**Found by** independent model-run tests, as [large commits that ran a nearly full node out of heap](large-commits-met-after-a-checkpoint.md), rarely.

**How it was cornered.** The failure no longer came by itself. So a Java agent took heap away from each node, unknown to its budget. With 28 MiB of 256 gone it ran on, and with 36 two nodes died within 25 s. Their dumps are the first of a failure.

| MiB | Budget | In the two dumps |
|---|---|---|
| Leaves | 145: rows with their slack 113, and old versions 32 | 164 and 167 |
| Copies of large commits | 48 | 34 and 29 |

**Causes.**

1. A leaf that was swept too early, or split off, waited again until the horizon reached the *present*. Its garbage could so stay for a second whole span of history. Sweeps were also served in order of arrival.
2. Old versions got a quarter of slack, like rows, which their share does not count.
3. A feed sent another entry while its window had any room. So a follower that was behind took two large commits at once, where admission counts on one. This one is from reading, and then from the simulator.

Batches that take turns made leaves take 1.85 times the old versions' share. That is 27 MiB too many at a heap of 256, and a follower that catches up adds a second commit's copies.

**Fix.** A leaf is due at the first horizon that frees an eighth of it, and sweeps are ordered by that. Slack is a quarter of the latest rows, or an eighth of the leaf. An entry that does not fit in the window travels alone.
In 20 patterns of rewriting, old versions then took at most 1.00 times their share. No limit or margin was changed.

**Not proved.** No dump exists of the original failures, so that these were their causes is inferred.

**Cost.** Hot leaves with a long history are copied up to twice as often, and commits of over 4 MiB are no longer pipelined. Neither was timed.

**Tests.** `OldVersionsTest`, and `LargeCommitsTest.aFollowerThatCatchesUpGetsOneAtATime`.
