# A missing role that clients only took

Found by a model-run reading of the promises against the code.

**How it showed.** A client ran `SET ROLE` to a role that the test server lacked. The run gave `regressions`, where the documents promise a refusal.

**Cause.** A restore asked only for the roles that log in, own something or have a grant.

**Fix.** The stop notes the words with which statements take a role, ask about its rights or give it something. A restore also needs those that are production's roles,
and those that a default or a routine takes. Where a routine computes the name, it needs all that the captured users may take.
A role that is dropped after the restore is still a change to be tested.

Asking for all of production's roles lost: a managed service has some that no other server can have.

`LockTimeouts` read a literal of a simple query with its quotes, and so missed `set_config('lock_timeout', …)` there. It now shares the code that reads a role's name.

**Tests.** `restore/role-only-taken-is-missing`.
