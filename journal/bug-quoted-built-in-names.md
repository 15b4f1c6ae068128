# A quoted built-in name lost its stand-in

**Found by** an independent model-run test of PostgreSQL's clients.

**How it showed.** `"pg_catalog"."now"()` and `"nextval"(…)` gave `regressions` on an unchanged server.

**Cause.** The analysis read names, but the rewriting looked for bare words. So did some thirty other searches for `set_config`, `pg_temp` and their like.

**Fix.** One rule in `Tokens`: a built-in function's or schema's name matches with quotes too. Keywords do not, since quotes turn them into names.

**Test.** `quoted-built-ins.sql`.
