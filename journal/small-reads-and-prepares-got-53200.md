# Small reads and prepares still got 53200

Found by independent model-run tests of the store's core.

| Case, in `store-sql` | Cause | Fix |
|---|---|---|
| `large-row-fails-a-small-read` | Every row is expected to be as large as the table's largest of late. So even a read of one row waited behind clients who did not read, and failed after 15 s. | A read of one row is then made all the same, and fails only if the row is over 32 KiB. |
| `small-transaction-prepares-a-statement` | Drivers prepare statements in the middle of transactions. Beyond a session's first 16 KiB of them, others' rows could take all the room. | Small named statements that find no room have a reserve of 1/32 of the heap. |

Letting the read go ahead at once was rejected. Each large row would be read twice whenever the gateway is busy.

No rule can let every session prepare without end, so the reserve has a limit. Only prepared statements can fill it.

**Cost.** Such a read may still wait 15 s. A gateway's shares grow by 1/32 of its heap.
