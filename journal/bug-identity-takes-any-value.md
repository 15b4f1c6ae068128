# An identity's stand-in took a value that the identity ignores or refuses

Found by independent model-run tests of clients' SQL. Both gave `regressions` on an unchanged server.

**How it showed.** `INSERT … OVERRIDING USER VALUE` stored the given key and met a duplicate. A routine that catches the refusal of an `ALWAYS` identity stored its row.

**Cause.** A replay turns identities into defaults. The first form was in doubt, but its transaction was not, so its `COMMIT` was a mismatch. The second was in no doubt, since the catalog did not say which identities are `ALWAYS`.

**Fix.** The catalog says so, from version 10 on. Both forms are in doubt with their transactions, and are mended where there are row changes.

**Not chosen.** Rewriting the statement. Taking a column out of `SELECT *` needs a subquery, which changes the types of its literals and parameters.

**Test.** The script `stand-ins-of-defied-identities`.
