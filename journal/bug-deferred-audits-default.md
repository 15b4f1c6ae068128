# A deferred audit's default stored `COMMIT`

**Found by** an independent model-run test of the gateway's fixes.

**How it showed.** A deferred trigger filled a table with `DEFAULT current_query()`, and production stored the gateway's `COMMIT`. Behind a routine that wrote by `EXECUTE`, it stored null.

**Cause.** [The first fix](bug-deferred-audit-stores-commit.md) looked for that function only in routines' bodies, and took a routine with no writing word for a reader.

**Fix.** The search begins at the function itself, and so follows defaults, views and checks too. Where there is such a trigger, any routine with dynamic SQL may fire it. Only counting `EXECUTE` as a writing word failed, since the table's name was inside a string.

**Cost.** In such a database, a simple query that calls one of those routines and commits is a gap.

**Test.** `proxy/deferred-audits-default-stores-commit`.
