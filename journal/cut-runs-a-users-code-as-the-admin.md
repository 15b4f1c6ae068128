# A cut runs a user's code as the superuser

Found by an independent model-run test of recording and replay.

**How it shows.** While a test database is brought to a cut, a plain user's index function runs as the test URL's superuser.

**Cause.** `NetChanges.applyTo` writes the table as the test URL's user, with every schema on its path, and not through `reprise.as_owner`.

**Fix.** The statement runs through `reprise.as_owner`, as every other applied write does. The session no longer has the users' schemas on its path.

**Test.** `src/test/cases/guards/cut-runs-a-users-code-as-the-admin.sh`.
