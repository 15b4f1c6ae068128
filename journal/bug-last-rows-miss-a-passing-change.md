# A clone's last rows miss a passing change

Found by an independent model-run test of physical clones.

**How it shows.** An unchanged clone gave a regression if a table had been without its key, or unlogged, for a part of the capture.

**Cause.** A table was followed if it was alike at both ends.

**Fix.** The table's form now has its primary key's OID, and a delete that names no row fails its table. If the capture changed the schema and has an obstacle to cuts, as `SET UNLOGGED` is, a table with a new file is named and not compared.

**Cost.** In such a capture, truncated tables are not compared either. PostgreSQL captures 9 gain the files at the stop.

**Tests.** `clones/clone-with-a-key-that-was-briefly-dropped`, `clones/clone-with-a-table-that-was-briefly-unlogged`.
