# Replaying without a superuser

## The problem

A replay logs in as the test URL's user, and became each client's user with `SET SESSION AUTHORIZATION`. Only a superuser may do that, and managed services have none. So any capture
with a second role was refused there.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Log in as each client's user | It is exact, but Reprise would have to be given every password, and the capture rightly has none. |
| Set those roles' passwords on the test server | A replay must not alter what the server's other databases share. |
| `SET ROLE` after the login | `RESET ROLE` would lead to the administrator, whose rights would then hide a lost grant. |
| **`role` in the start-up packet** | Chosen. It becomes the session's default, so `RESET ROLE` returns to it. |

That leaves `session_user`, which audit triggers and policies use. It gets a stand-in, like `now()`, but only where roles are borrowed, so a superuser's replay is as it was. `SET ROLE NONE` is sent as `SET ROLE TO DEFAULT`.
My first rule for finding it also matched `THEN UPDATE SET role = 'none'` in a `MERGE`.

## The restore

- A plain user can give a table only to an owner who may create in its schema, and a dump grants that last, or never. So the restore opens the schemas to everyone while it defines objects, and closes them before it applies their own rights.
- Which of the rest is allowed differs from one service to the next, so it is not predicted. An entry that is denied counts as left out, which already keeps a difference from being called a regression. Code that cannot be cut off still ends the restore.
- A role's defaults go into the start-up packet, where one such as `log_statement` fails the login. Those are dropped.

## Left open

The server checks `SET ROLE` against the user who logged in. So one that production denied succeeds if the administrator has that role. Treating it as interrupted would hide, in a superuser's replay too, that a
user has gained a role. So a run that borrows roles ends as `inconclusive` there: the session is then another user, and its later results prove nothing. `set_config` got a stand-in, since its arguments
are often parameters. A change of role inside a routine is still not recognized.

No real managed service was tried: the tests use plain servers with such an administrator.
