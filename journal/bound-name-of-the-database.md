# Production's database name in a bound value was a regression

**Found by** reading the manual, which admitted it.

**How it showed.** `SELECT $1::regclass` with `app.public.parcel` failed with 0A000 on an unchanged server.

**Cause.** The test database has another name, and only statements and their literals are rewritten.

**Fix.** That error is judged like a missing tablespace: a lone read is undecidable, and any other statement ends the run as `inconclusive`.
Rewriting parameters lost, since one may be data too, and the name can also come from a table.

**Test.** `replay/bound-name-of-the-database`.
