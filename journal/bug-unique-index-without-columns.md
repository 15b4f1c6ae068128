# A unique index without columns ordered nothing

**Found by** an independent model-run test of the ordering. An insert ran ahead of the delete that made room for it, under an index on `(true)`.

**Cause.** Writes met an index only through the columns that it names.

**Fix.** Inserts and deletes meet an index on a constant. Every write meets one on the whole row.

**Tests.** Pairs in `objects-in-order.txt`.
