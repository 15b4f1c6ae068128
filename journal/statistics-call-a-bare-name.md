# Statistics whose function calls a bare name stopped every capture

Found by an independent model-run review. `capture start` failed with "function half(integer) does not exist".

Reprise reads tables under the path `pg_catalog`. To plan a query, the server reads the bodies of the SQL functions in the table's indexes and statistics. It keeps those of indexes for the session,
so one query under a wider path was enough for them. Those of statistics it reads for every plan.

A table with such statistics now has each query planned under the wider path, on production and on the test server. The query puts the narrow one back before it prints a row, or a `regclass` would lose its schema. Those queries qualify each function whose argument types they do not give exactly,
so that no user's overload is chosen. Other tables keep the narrow path. Giving the functions a path of their own lost: that writes to production, and changes what is tested.

Cost: one catalog query for each piece of a table that is read, and one look-up for each mended or applied row.
Rows that were updated or deleted past the gateways cannot be applied to such a table if it has no key. The run is then `inconclusive`, and says so.

Tests: `restore/statistics-call-a-bare-name`, `statistics-with-row-changes`.
