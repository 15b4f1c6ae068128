# A write to a table that the catalog lacks hung every stop

**Found by** an independent model-run test of clients. A trigger had a branch that logs the clock to a dropped table. So did a `DELETE FROM pg_enum`.

**Cause.** Each look-up of such a name made a new `Table`. The search for nondeterministic columns runs until its map stops growing, and got a new key in each round.

**Fix.** A name keeps its `Table` for as long as anything holds it. That also mends each other comparison of two such tables.

**Cost.** None. **Test.** `write-to-an-unlisted-table.sql`.
