# A cut runs a user's code as the superuser

Found by an independent model-run test of recording and replay.

**How it shows.** While a test database is brought to a cut, a plain user's index function runs as the test URL's superuser.

**Cause.** `NetChanges.applyTo` writes the table as the test URL's user, with every schema on its path, and not through `reprise.as_owner`.

**Test.** `src/test/cases/guards/cut-runs-a-users-code-as-the-admin.sh`.
