# A check of xmin skipped a soft delete

Found by an independent model-run test of clients, as `regressions` on an unchanged server. It came with 08d7baf1.

- **Cause:** No rows counted as a stale version, though a trigger had done the work.
- **Fix:** A check with no rows is in doubt if its write can have an effect that it does not count.
- **Cost:** A truly stale version on such a table is in doubt too.
- **Test:** `events/xmin-check-skips-a-soft-delete`, which failed before the fix.
