# Reprise's settings stayed on a pooler's connections

**Found by** an independent model-run test of PostgreSQL's clients. With PgBouncer in transaction mode as production's URL, `up` left its
`search_path` on shared connections, and the application's statements failed.

**Cause.** Nothing checked that a session keeps its server process.

**Fix.** Before it sets anything, a connection compares its process with the one in its cancel key. If they differ, a pooler is in between. A second
connection then takes turns with it, and a process that both get, or that changes, refuses the URL. Session mode still works.

**Cost.** One more round trip for each of Reprise's own connections.

**Test.** `capture/up-poisons-a-poolers-connections`.
