# Reprise's settings stayed on a pooler's connections

**Found by** an independent model-run test of PostgreSQL's clients. With PgBouncer in transaction mode as production's URL, `up` left its
`search_path` on shared connections, and the application's statements failed.

**Cause.** Nothing checked that a session keeps its server process.

**Fix.** Before it sets anything, a connection compares its process with the one in its cancel key. If they differ, a pooler is in between. A second
connection then takes turns with it, and a process that both get, or that changes, refuses the URL. Session mode still works.

**Cost.** One more round trip for each of Reprise's own connections.

**Test.** `capture/up-poisons-a-poolers-connections`.

## A mode for each user

That trial has only the URL's user. With the application in transaction mode, probes missed their statements. A read that ran again behind its Sync
could bind another client's unnamed `UPDATE`: production ran 4,118 updates for 4,000.

| Option | Finding |
|---|---|
| Compare each session's cancel key with its process | It shows a pooler, and not its mode. The start's own connection shows as much. |
| Try each user's mode | A gateway has no client's password. |
| Refuse every pooler | Safe, but session mode is documented and works. |
| **Probe so that no mode can be harmed, and watch for sharing** | Chosen. |

Behind a pooler, nothing relies on a statement from an earlier transaction: probes are parsed afresh, and no read runs ahead of its probes. Statement mode ends a session
that opens a block, so the gateway opens none for a user until a client has. A session whose process changes, or has served another in between, makes a gap.
A process that merely passes on to a new session does not, since session mode does that too.

**Tests.** `proxy/pooler-with-a-session-mode-admin` and `proxy/pooler-has-a-mode-for-each-user`.
