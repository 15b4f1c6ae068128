# A table's row changes had a hole

**Found by** an independent model-run test of the ordering. A table was unlogged for a load, and a later read by value lost its order.

**Cause.** Only the capture's two ends were compared, and every `ALTER TABLE … SET` and `REPLICA` counted as safe.

**Fix.** Only options, the tablespace and `SET WITHOUT` are safe. After any other, or a new name, the table's row changes neither narrow its objects nor mend its writes.

**Cost.** Such a table is as wide as without row changes, for the whole capture.

**Tests.** `ordering/table-that-was-unlogged-for-a-load`.
