# A waking test gateway opened a session of an earlier run

**Found by** a model-made review of [the fix for open sessions](bug-earlier-run-writes-to-an-unguarded-table.md).

**How it showed.** During a later `replay --no-restore`, a write to a table that the test URL's user does not own took effect twice. The verdict was `inconclusive`.

**Cause.** Only an attempt's first login on each loop checked the database's token, and such a table has no guard.

**Fix.** Without a superuser, every login checks it. Preparing withdraws the token and then ends the earlier sessions, so each is ended or fails that check.

**A wrong guess.** The first test kept the earlier run's sessions open, and passed: the gateway found them ended, and gave the attempt up by itself.

**Cost.** Without a superuser, one more round trip for each replayed session. Not timed.

**Tests.** `replay/earlier-run-opens-a-session`.
