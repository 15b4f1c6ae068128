# A committing call filled a temporary table

Found by an independent model-run test of clients, as `regressions` on an unchanged server. It came with 08d7baf1.

- **Cause:** Only a temporary table that the call made put later requests in doubt.
- **Fix:** One that it may write does too.
- **Cost:** The session's later uses of any temporary table are in doubt.
- **Test:** `events/committing-call-fills-a-temporary-table`, which failed before the fix.
