# A locking cursor fetched ahead of another session's update

Found by an independent model-run test of clients and connectors on PostgreSQL.

**How it showed.** A job walked a `FOR UPDATE` cursor, and another session updated a row that it had not reached. Nobody waited on production. A replay at full speed on an unchanged server fetched and locked that row first. The update waited, and the run ended there as `inconclusive`.

**Cause.** `syntax/Statements` gives the cursor's reads and locks to its DECLARE. A FETCH gets only a doubt (`objects/Builtins`) and touches no table, so no edge orders it after the commit.

**Fix.** A `FETCH` or `MOVE` needs the rows that its transaction's earlier `DECLARE`s, and calls that returned cursors, lock. A locking portal that a driver fetches in parts is still replayed as one step, so an update beside it is undecidable.

**Test.** `replay/locking-cursor-fetches-too-early`.
