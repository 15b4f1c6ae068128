# A login trigger that writes made adopt refuse every clone

**Found by** an independent model-run test of clones.

**Cause.** `adopt` logged in to the clone, which set the trigger off. It took those rows for someone's edit.

**Fix.** A superuser's `adopt` logs in with `event_triggers = off` where a database has a login trigger. Once the clone is verified it disables those that write, as a restore does.

**Left.** Nobody else may do either.

**Tests.** `clones/login-audit-refuses-a-clone`. `clones/login-audit-refuses-a-clone-without-a-superuser` is expected to fail.
