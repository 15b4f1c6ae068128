# Each insert was probed for all tenants' sequences

**Found by** an independent model-run test of the gateway. With 2,000 schemas, recording took over 90% of the rate of inserts.

**Cause.** A statement's sequences were found by its table's bare name.

**Fix.** A probe looks the table's OID up in a text that lists each table's sequences, and the others go on with those alone. A draw of `Hazards.NO_NAMESAKE` tells the ordering that the rest gave nothing.
That holds only where no trigger or rule of the table names it or runs dynamic SQL.

**Left.** That text still grows by about 14 bytes a tenant. A `COPY`, a write under `WITH` and code that names such a table are probed for all.

**Test.** `proxy/tenants-sequences-are-not-all-probed` counts the probed sequences.
