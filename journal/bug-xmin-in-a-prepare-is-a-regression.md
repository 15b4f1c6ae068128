# xmin behind an EXECUTE

Found by an independent model-run test of clients, as `regressions` on an unchanged server. It came with 08d7baf1.

- **Cause:** The stop read the prepared text and dropped the doubt, but the gateway and the replay see only the EXECUTE.
- **Fix:** It is in doubt again.
- **Cost:** Such statements are not compared.
- **Test:** `events/xmin-in-a-prepare-is-a-regression`, which failed before the fix.
