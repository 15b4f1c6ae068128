# A role that a user gained before the restore was no change

**Found by** a model-made review of the known limits.

**How it showed.** A user had one more role on the test server. An accepted statement then read a table that production denied it, and the run was `consistent`.

**Cause.** Only lost memberships were held against production's. Gained ones were held against the restore.

**Fix.** A gained role is a change of rights, if production has that role or the server comes with it. The test URL's user is exempt, since a replay needs it to have the others' roles.

**Test.** `judging/accepted-statement-hides-a-gained-role`.
