# The upgrade guide leaked the test superuser's password

**Found by** an independent model-run test of the fixes to the operator's tools.

**How it showed.** With `pg_stat_statements.track = all`, a member of `pg_monitor` read `ALTER ROLE shop PASSWORD '...'` with the password of `admin` in clear.
If the server refused the password for one user, as `passwordcheck` can, it was in the server's log, and no user got it.

**Cause.** Step 1 sent the password as data, but its `DO` block put it into a statement's text again. One error undid the whole block.

**Fix.** The step runs psql's `\password` for each new user. That sends only a SCRAM verifier, in a statement of its own.

**Cost.** It needs `setsid`, or psql asks the terminal. The server can no longer check the password's strength.

**Test.** `security/guide-leaks-the-admins-password`.
