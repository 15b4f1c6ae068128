# A stale unnamed statement was a regression

**Found by** an independent model-run test of PostgreSQL's clients.

**How it showed.** An `ADD COLUMN` landed between an unnamed statement's Parse and its Bind, which some drivers send in two round trips. Production gave 0A000, and the replay rows. So did a `PREPARE` from before the start.

**Cause.** That error counted as the connection's own state only for a statement that a Parse had named.

**Fix.** The gateway marks any request whose error comes from the server's check of a cached plan, by the routine that the error names. The message's words depend on the server's language.

**Test.** `replay/stale-unnamed-statement`.
