# The header of a COPY counted as an inserted row

**Found by** an independent model-run test of captures on PostgreSQL. A stop blamed a write past the gateways that nobody had made.

**Cause.** `RowBalance` took the lines of `COPY (INSERT … RETURNING …) TO STDOUT` for the fewest rows that its table had gained.

**Fix.** Such a statement counts as having added none for sure.

**Test.** `capture/copy-header-counts-as-an-inserted-row`.
