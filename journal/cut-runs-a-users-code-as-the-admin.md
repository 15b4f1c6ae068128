# A cut runs a user's code as the superuser

Found by an independent model-run test of recording and replay.

**How it shows.** While a test database is brought to a cut, a plain user's index function runs as the test URL's superuser.

**Cause.** `NetChanges.applyTo` writes the table as the test URL's user, with every schema on its path, and not through `reprise.as_owner`.

**Fix.** The first fix ran the statement through `reprise.as_owner`, which failed where the owner lacks a right or has forced row security. A cut now loads rows as a restore does: as the test URL's user, while `OwnersRights` has users' functions run as their owners.

**Test.** `src/test/cases/security/cut-runs-a-users-code-as-the-admin.sh`.
