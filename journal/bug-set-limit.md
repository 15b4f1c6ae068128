# pg_trgm's `set_limit` put every table in doubt

**Found by** an independent model-run test of false regressions.

**How it showed.** A real change gave `inconclusive`.

**Cause.** As a volatile C function it counted as code that may do anything.

**Fix.** It and `isn_weak` only change their session, as `set_config` does.

**Tests.** `judging/trigram-limit-of-a-pooled-session`.
