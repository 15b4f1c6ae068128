# A user whom the test server confines to other addresses was `consistent`

**Found by** an independent model-run test of the changes that a replay hides.

**How it showed.** The test server's `pg_hba.conf` admitted a captured user from one foreign address only. The run was `consistent`.

**Cause.** `Authentication` compared only the rules' methods.

**Fix.** A run is `inconclusive` if the test server has rules of their own for a captured user or its group, production has none, and the user is not admitted from Reprise's address.
Comparing the addresses themselves would doubt nearly every test server. The server now resolves patterns to roles, since a pattern for other users counted for all.

**Left.** Other addresses in rules for all users, or in rules that both servers have for that user, and any rule without a superuser: `judging/other-address-in-pg-hba`, expected to fail.

**Tests.** `judging/address-in-pg-hba` and `judging/groups-and-patterns-in-pg-hba`.
