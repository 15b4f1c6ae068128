# A user whom the test server confines to other addresses was `consistent`

**Found by** an independent model-run test of the changes that a replay hides.

**How it showed.** The test server's `pg_hba.conf` admitted a captured user from one foreign address only. The run was `consistent`.

**Cause.** `Authentication` compared only the rules' methods.

**Fix.** A run is `inconclusive` if the test server has rules of their own for a captured user or its group, production has none, and the user is not admitted from Reprise's address.
Comparing the addresses themselves would doubt nearly every test server. The server now resolves patterns to roles, since a pattern for other users counted for all.

**A second fix.** Rules that both servers have for that user still passed. A capture now keeps a hash of each rule's addresses. The run is also `inconclusive` if the test server lacks one of production's for that user, and does not admit it from Reprise's address.
Recording clients' addresses would not do: the server sees only the gateways', and the test site's clients have others.

**Left, with no fix.** A server that admits the user from Reprise's address may refuse it from another. Nothing in a capture says from where the test server's future clients will come. Passwords and certificates need credentials, which a capture must not hold.

**Tests.** `judging/address-in-pg-hba`, `judging/other-address-in-pg-hba` and `judging/groups-and-patterns-in-pg-hba`.
