# Unlogged rows meet their checks

Found by an independent model-run test of physical clones.

**How it shows.** A user's CHECK on an unlogged table ran as the superuser in `adopt`. One that reads the clock failed the load.

**Cause.** `Unlogged` lent functions their owners' rights, but did not lift checks, as the other loads do and the lending counts on. Lifting also failed on another session's temporary table.

**Fix.** It lifts them too. `LiftedChecks` leaves out temporary tables.

**Cost.** With unlogged tables, the lifted checks are validated once more, which scans their tables.

**Tests.** `clones/adopt-runs-a-users-check-as-the-superuser`, `clones/adopt-fails-on-an-unlogged-row-that-has-aged`, `clones/adopt-fails-on-a-sessions-temporary-table`.
