# Adopt alters a server that is in use

Found by an independent model-run test of physical clones.

**How it shows.** `adopt` dropped the subscriptions, and stopped the jobs and archiving, of a server that had clients.

**Cause.** It alters the whole server, but looked for clients only in the database of production's name. It also tested `backend_type`, which is null for the sessions of a role that the asker lacks.

**Fix.** Before any change it requires that the named database exists, and that no database whose owner's rights it has is in use. It leaves out `postgres`, the test URL's and its own copies. A session of unknown type counts as a client.

**Tests.** `clones/adopt-alters-a-server-that-has-clients`, `clones/adopt-misses-another-users-session`.
