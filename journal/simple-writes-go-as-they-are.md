# Simple writes go as they are

**Problem.** A gateway restated a simple write as extended messages, for which the server drops a rule's rows. So [it asked for new rules](rule-made-past-the-gateways.md)
in each write. That check missed a rule behind an older snapshot, [locked `pg_rewrite`](rule-check-locks-the-catalog.md), and cost a round trip.

**Choice.** The Query goes unchanged, with its probes around it in one flight. Outside a block, a prepared `BEGIN` and `COMMIT` go in that flight too (`WriteBlock`).
If the write fails, the probe behind it fails, the server skips the `COMMIT`, and the gateway rolls back. No rule can tell, so `RuleCheck` is deleted.

| Counted from the code | Round trips | Added statements |
|---|---|---|
| In a block, before | 2 | 6, of which 3 are parsed afresh |
| In a block, now | 1 | 2 |
| Outside a block, before | 2 | 3 |
| Outside a block, now | 1, or 2 if it fails | 4, with `BEGIN` and `COMMIT` |
| N writes in one query, before | 2N | 3N |
| N writes in one query, now | N + 2 | 2N + 2 |

**Wrong guesses.** Two earlier entries rejected this design, for two more round trips and for the loss of the Bind's lock. Nothing in the flight waits for a reply,
so it saves a round trip. And a Parse takes the same lock: a write that may draw from a sequence is parsed once more, ahead of its probes.

| Not taken | Why |
|---|---|
| Add the probe to the Query's text | `current_query()` would show it, and audit triggers store that. |
| Wait for the write's reply before the last probe | It keeps the server's log clean, but holds row locks over a round trip. |
| Only delete the check | Every isolation level would lose a new rule's rows. |

**Cost.** A failed write leaves a second error in the server's log. The first probe now comes ahead of a wait for the table's lock, as it does for a prepared write.
If a slow client blocks exactly the last buffer of a write's rows, the server counts that time as idle in a transaction.

**Left.** Behind a pooler whose mode may forbid blocks, a write outside one is still restated. The check of a slow Bind's plan still reads `pg_class` in its query's transaction.

**Tests.** `proxy/direct-rule-behind-a-snapshot`, `proxy/long-write-locks-the-catalog` and `proxy/rule-that-no-probe-can-see`.
