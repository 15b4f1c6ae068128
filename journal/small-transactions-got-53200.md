# Small transactions got 53200

**Found by** an independent model-run test of the store's core. Both causes came with the fixes that gave a gateway one memory budget.

| Case, in `store-sql` | Cause | Fix |
|---|---|---|
| `prepared-statements-cost-a-small-transaction` | A session's named statements and its Binds shared the 16 KiB that it is always given. Sixty statements used it up, so each Bind failed while others filled the budget. | Named statements have a share of their own. |
| `unread-results-fail-a-small-transaction` | A read's size is guessed beforehand, and any range counts as 192 rows. So nearly every range waited behind clients who did not read, and failed after 15 s. | While reads wait, a transaction takes its first 16 KiB in pieces that are too small to wait. |

**A fix that was dropped.** Shorter pages would have been simpler. But a scan filters a whole page before it uses any row, so a page's length can decide which of two errors comes first, and a replay
would have had a false mismatch. The pieces are joined into the same page.

**Cost.** A session may hold 16 KiB more than the budget. While memory is short, a scan or a list of keys begins with up to 170 small calls.
