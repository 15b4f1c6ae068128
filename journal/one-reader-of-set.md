# One reader of SET

A dozen classes each picked `SET`, `RESET` or `set_config` apart, by token positions or a regex. Each knew other spellings, and the ordering
pass read a statement again for each execution.

## Options

| Option | Outcome |
|---|---|
| A node in the parse tree | Not built. Session commands are not parsed, and the replay's fences read code as tokens. |
| One reader on tokens, `SettingChange` | Chosen. `Effects` keeps its result, once for each statement's text. |
| One model of a session's settings for all users | Not built. They keep different facts: the shortest timeout ever, the path while it is certain, the steps that restore a session. A shared model would hold all three. |

## What the old readers disagreed on

The old and new builds answered eleven questions about each of 691 texts: the commands in the tests, and generated spellings. The questions were
those of the fences, of roles and of reported settings. The ordering pass's readers were left to the tests. Answers differed on:

| Text | Before |
|---|---|
| `SET "role" = a`, `SET "Session_Authorization" = a` | The fence knew the second. Three other readers missed both. |
| `SET LOCAL SESSION AUTHORIZATION a` in a changed routine | It was not seen to change a reported setting. |
| `SET role.x = 1`, `SET session_authorization.x = 1` | They were taken for changes of the role and the user. |
| `RESET app.x` | When a session was rebuilt to explain a query, it was taken for a setting called `app`. Nor did one `SET app.x` supersede another. |
| `RESET TIME ZONE` and the like | There too, it did not supersede `SET timezone`. |

## What still reads for itself

- Searches of routines' bodies, such as `SettingNames` and `LoginUse`. They must find a command inside the strings of dynamic SQL, and err towards finding.
- `SettingSearch`, for the gateway, which sees every message outside captures too, and so makes no tokens. Its patterns were in `SessionMemory` and `SimpleQuery`, and are now beside `SettingChange`.
- `fences.sql`, which runs in the test server.
- The cut index's `SessionChange`, which matches stored names.
