# A probe that a client had deallocated failed its next statement

**Found by** an independent model-run test of the gateway. A client that dropped each name in `pg_prepared_statements` then got 26000.

**Cause.** The gateway forgot its statements behind a `DEALLOCATE` on every path but that of an unprobed Query.

**Fix.** It does there too, and behind a Close message.

**Cost.** Probes are parsed again after each `DEALLOCATE`.

**Test.** `proxy/deallocate-by-name-fails-the-next-statement`.
