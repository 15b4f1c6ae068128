# An upgrade was `consistent` where production's values had replaced the test server's

**Found by** an independent model-run test of verdicts, and a model's review of the code.

**How it showed.** From 15 to 18, each of these computed another value and the run was `consistent`: a default with a clock beside a power, a routine's `setval`,
a trigger that stamps a row under a condition, a write that was mended whole, and a job's writes past the gateways.

**Cause.** Five places each compared the versions for themselves, and the set of changes that stand-ins and mending ask had no version in it.

**Fix.** The version is a `Deviation` like a setting, and so is an extension's. What it may reach and nothing compares is an `UntestedPart`, which the user accepts by name.
Counting an upgrade as reaching everything would have named every UUID key, so `SteadySql` lists the SQL that it does not reach. That list comes from a model's knowledge of the versions, and no test proves it.
A trigger's clock can be compared: a row's time from outside its transaction is no longer handed out, so a new stamp is a regression.

**Cost.** An upgrade with writes past the gateways now needs an accept file. Minor versions do not count, since no capture records them.

**Tests.** `judging/upgrade-hidden-in-a-default`, `upgrade-hidden-in-a-routines-setval`, `upgrade-passes-with-a-write-mended-whole`, `upgrade-passes-with-direct-writes-unrun`,
`trigger-clock-hides-an-upgrade`, `direct-hides-nothing.sql` and `AcceptanceTest`.
