# The upgrade guide leaks the test superuser's password

**Found by** an independent model-run test of the fixes to the operator's tools.

**How it shows.** With `pg_stat_statements.track = all`, a member of `pg_monitor` reads `ALTER ROLE shop PASSWORD '...'` with the password of `admin` in clear.
If the server refuses the password for one user, as `passwordcheck` can, it is in the server's log, and no user gets it.

**Cause.** Step 1 sends the password as data, but its `DO` block puts it into a statement's text again. One error undoes the whole block.

**Test.** `operator/guide-leaks-the-admins-password`.
