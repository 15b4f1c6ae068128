# A probe's currval failed a client's write

**Found by** an independent model-run test of the gateway. An `INSERT` that added no row, and read its sequence by dynamic SQL, failed with 55000.

**Cause.** The probe took any read of the sequence's block for a draw, unless the text had a word from a list.

**Fix.** Until a session is known to have a sequence's value, a `DO` tries `currval` first and catches the error. A scan of the sequence also makes the count unknown.

**Cost.** Two more probes for each sequence until the session's first draw from it. Behind a pooler, where code may deallocate, and for tables whose name many share, they always run.

**Without PL/pgSQL** nothing can catch that error, so the probe still failed such a write. It now asks only where `currval` is sure to answer: the session has had a value, or the statement is an
`INSERT … VALUES` that omits the column, or a plain `SELECT nextval(…)`. Other draws are counted as unknown, and their values come from `RETURNING` or the rows.

| Not taken | Why |
|---|---|
| A savepoint around the question | It needs a block, and a Sync amid the client's pipeline. |
| Ask only if the sequence has moved | Other sessions move it too. |
| Ask only if the table gained a row | That row may bring its own key. |

**Tests.** `proxy/probe-fails-a-write-that-reads-its-sequence`, `probe-fails-a-write-where-plpgsql-is-closed` and `keys-are-exact-where-plpgsql-is-closed`.
