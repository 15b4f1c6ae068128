# A procedure in C could not commit

**Found by** an independent model-run test of the gateway. On PostgreSQL 18 its `CALL` failed with 2D000.

**Cause.** A routine counted as atomic unless its body had a word such as `COMMIT`, and that of one in C is only a symbol. So a probe went ahead of the call, and opened a block.

**Fix.** Only a routine in SQL or PL/pgSQL can count as atomic.

**Cost.** On PostgreSQL 18, other procedures have no probe ahead of them outside a block.

**Test.** `proxy/compiled-procedure-cannot-commit`.
