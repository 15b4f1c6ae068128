# Sessions within their limits ran a store's gateway out of heap

Found by independent model-run tests of the store and of its SQL. Each time the gateway exited, which cut off every client.

| What filled it | Cause | Fix |
|---|---|---|
| Prepared statements, and rows of suspended cursors | The limits were for each session | A session has a share of the pool that transactions use, and gets 53200 when that is full. Portals' arguments count too. |
| Thirty messages of 12 MB at once | Each was gathered whole, uncounted | A message over 64 KiB counts as it arrives. One that does not fit is read to its end, and answered with 53200. |
| Plans of multi-row inserts | The cache weighed text, while a plan grows with the table's columns, and two more caches kept plans uncounted | One count of what was parsed and planned, against 3/128 of the heap. All three caches are emptied together. |
| `DELETE ... RETURNING` for a slow client | Only `SELECT` waited for its client | Updates and deletes wait between pages. |

Reserving a message's whole size at its header lost: a client that then stalls would hold the pool with five bytes.

**Cost.** A message can be at most a twelfth of the gateway's heap. A workload with more distinct statements than fit plans them again. Not timed.

**Tests.** `store/sessions-fill-a-gateway`, and `store-sql/open-cursors-fill-a-gateway`, `large-messages-fill-a-gateway`, `batch-inserts-fill-the-plan-cache` and `returning-fills-a-gateway`.
