# Store nodes that kept what was dead

**Found by** independent model-run tests of the store. In each case a node ran out of heap, or of its promised disk, although the live rows fitted.

| Case | Cause | Fix |
|---|---|---|
| `dropped-rows-block-a-start` | A start builds every state in the log, and only the log's size began a checkpoint. | Shards report when the log holds a quarter and 16 MiB more rows than they do, and a checkpoint follows. |
| `refills-after-truncate-kill-the-store` | One commit counted as half the limit of old versions at most, for good. | The rest counts as later writes take its place. |
| `truncates-beside-an-idle-transaction-kill-the-store` | An empty tree counted as nothing. | It counts as 1,500 bytes. |
| `dropped-tables-leak` | Shards and caches kept an entry for every name. | A shard forgets a table once no snapshot sees it, and a cache begins afresh after 10,000 new tables. |
| `purged-rows-leave-their-memory` | A leaf takes 900 bytes however few rows it has, and leaves never joined. | A sweep joins small neighbours. Sweeps keep up with writes, and the half that is split off a leaf is swept too. |
| `large-rows-outgrow-the-heap` | G1 gives a large array whole regions. | A row of 400 kB or more counts twice. |
| `log-outgrows-its-disk-after-an-election` | No checkpoint began in a term's first 30 s, and nothing held commits back. | One that is overdue begins at once, and clients' commits wait if they outrun it. |
| `one-read-by-keys-kills-the-store` | A shard answered all keys in one message. | It answers a megabyte at a time. A list whose rows pass a quarter of the reader's heap gets 54000. |
| `scan-from-small-rows-to-large-kills-the-gateway` | A page had a limit in rows only. | It ends at 4 MiB, at the same row on any layout. The copy of a capture's base reads such pages too. |

**Failed fixes.** Counting a large commit's replaced rows in full ended a snapshot beside inserts and one large commit, which `StoreMemoryTest` forbids.
Forgetting every empty table is unsafe: partitions would forget it at different times, and then disagree on its trees in a checkpoint. Only after a drop is the next write a clearing.

The first fix made a checkpoint due at the smaller of 800 MiB and the heap. With the quarter that commits may add, a heap under 1 GiB then needed more disk than was promised. It is now due at 25/32 of the smaller of 1 GiB and the heap.

**What is left.** If the heap is lowered within seconds of a drop, or in a term's first 30 s, the log may still need the old heap for one start.

**Cost.** A checkpoint is due at 800 MiB in place of 1 GiB, and after large deletions. A store holds half as many rows of over 400 kB.
Commits can wait for a checkpoint. Each page of a scan is summed up twice.

**Tests.** The cases above, in `store` and `store-record`, and `VersionedRowsTest`.
