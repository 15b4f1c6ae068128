# A bypassing session's deferred audit stored `COMMIT` for a whole capture

**Found by** reading [the fix for clients' triggers](bug-deferred-audit-is-a-gap.md), which sees only what passes a gateway.

**Cause.** A simple write outside a block runs in one of the gateway's own, unless the start knew of such a trigger.

**Fix, in part.** The gateway that follows the WAL also looks at the catalog in each round, on that connection. It follows each deferrable trigger of a table that the start did not list, through routines, triggers and defaults.
If one reaches `current_query()`, all probing ends and the capture has a gap. So the harm lasts 5 to 10 s, and no longer for the rest of the capture.

| Not taken | Why |
|---|---|
| Check in each write's own flight | It locks `pg_trigger` in the client's transaction, slows every simple write, and still misses a table that the write reaches by a trigger. |
| Notice it behind the write, and run that again | The write has drawn from sequences and sent notices by then. |
| Commit under the client's text | `current_query()` is the text of the message that commits, and only the write's own Query has it. |
| Let every simple write commit itself | That works only up to PostgreSQL 17, without a pooler, and loses each insert's draws. |

**Cost.** One scan of `pg_trigger` in each round, and a few lookups for each deferrable trigger.

**Left.** Those first seconds. A bypassing session's new view or routine that leads to a table which the start did list is not looked for.

**Tests.** `proxy/deferred-audit-made-past-the-gateways-is-found`, and the marked `proxy/deferred-audit-made-past-the-gateways`.
