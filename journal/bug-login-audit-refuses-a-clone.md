# A login trigger that writes makes adopt refuse every clone

**Found by** an independent model-run test of clones. It is open, and no fix was tried.

**Cause.** `adopt` logs in to the clone, which sets the trigger off. It takes those rows for someone's edit.

**A way to fix it.** Every session of Reprise's in the clone, its template and their copies would have to start with `event_triggers = off`, which takes a superuser.

**Test.** `clones/login-audit-refuses-a-clone`, expected to fail.
