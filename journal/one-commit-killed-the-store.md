# One large commit killed the store's nodes

Found by an independent model-run test of the store. On heaps of 512 MiB, a `COPY` of 120 MB killed voters at its commit, and one of 70 MB killed a node at about every second start.

**Cause.** A commit could have 240 MiB whatever the heap, and it is copied for the log and for each voter and shard.

**Fix.** A commit may have a twelfth of the sequencer's heap, and a larger one gets 54000. The gateway asks before it sends one of over 2 MiB, since its arrival alone could fill the heap.
A replayed commit is not refused, since production took it.

**Cost.** One more round trip for such a commit. Below heaps of 2.8 GiB, the largest transaction is smaller than it was.

**Tests.** `store/one-large-commit-kills-the-store` and `store/largest-commits-survive-a-restart`.
