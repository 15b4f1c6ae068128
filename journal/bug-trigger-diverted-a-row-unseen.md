# A trigger diverted a row unseen

**Found by** an independent model-run test of the ordering. Reads ran ahead of what a `BEFORE` trigger had written or read.

**Cause.** `NEW` and `OLD` both counted as the row, though `NEW` skips a delete and `OLD` skips an insert or undoes an update. And a count of 0 rows was taken for no row changes, also where `ON CONFLICT` skipped a row whose trigger had written.

**Fix.** A trigger leaves its row alone only if each `RETURN` that an event can reach gives that event's row. `TriggerEvents` follows tests of `TG_OP`, so the usual trigger for all three events stays narrow. Row changes now overrule a count of 0, and each changed row is in its statement's stamp, whatever the text gave.

**Cost.** The stop places each changed row once more, for writes that name their keys.

**Tests.** `ordering/trigger-that-returns-old-reads-unseen`, and pairs in `objects-in-order.txt` and `objects-apart.txt`.
