# A COPY that asked for defaults got other values

Found by an independent model-run test of clients and connectors on PostgreSQL.

**How it showed.** `COPY t (id, n) FROM STDIN (DEFAULT 'auto')` left a listed serial key to its default. A replay on an unchanged server stored spare keys such as 2147483646, and gave `regressions`. A `uuidv7()` default differed too, even with row changes.

**Cause.** `syntax/Statements` ignores COPY's options, so a listed column counts as given. Its default is neither recorded nor in doubt.

**Fix.** With that option, each listed column counts as given in some rows and left to its default in others, as `DEFAULT` in `VALUES` does.

**Test.** `proxy/copy-asks-for-defaults`.
