# A sequence got a cache during a capture

Found by an independent model-run test of recording on PostgreSQL.

**How it showed.** After `ALTER SEQUENCE … CACHE 20` through a gateway, an unchanged server gave other serial keys, and the run `regressions`.

**Cause.** The start decides which sequences' draws are counted by their block reads. A value from a cache reads no block, and the stop believed the count.

**Fix.** The stop ignores the counts of a sequence whose cache or increment differs between the capture's ends, or that a statement alters so. Its values then come from
the results and the rows, as for one that always had a cache.

**Tests.** `ordering/sequence-gets-a-cache-in-a-capture` and the script `sequence-steps-change-and-return`.
