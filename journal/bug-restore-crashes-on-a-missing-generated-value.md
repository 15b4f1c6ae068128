# A restore crashed the test server on a generated column with no stored values

**Found by** an independent model-run test of the operator's tools, on captures of earlier releases.

**How it showed.** Every restore of such a capture ended the test server's backend with SIGSEGV, if a table had a stored generated column and a row.

**Cause.** Since version 10, a base has those values, and a restore unmarks the columns in `pg_attribute` while it loads. It unmarked all of them, in any capture.
An earlier base's `COPY` leaves them out, so the server ran their expressions as defaults, with no row to read. An extension's tables are copied without those values even now, and crashed it too.
No stored sample had a generated column.

**Fix.** Only the columns that a load names are unmarked.

**Tests.** `restore/earlier-capture-has-no-generated-values`, and `restore/extensions-tables-refer-to-each-other` for an extension's table.
