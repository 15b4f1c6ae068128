# An upsert kept its old large object

Found by an independent model-run test of clients, as `regressions` on an unchanged server. It came with 08d7baf1.

- **Cause:** The OID in the row after the write was taken for the new object's.
- **Fix:** An upsert that updates is in doubt.
- **Cost:** So is one whose update stores the new object.
- **Test:** `events/large-object-made-only-if-missing`, which failed before the fix.
