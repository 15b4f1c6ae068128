# A rule that was made amid a pooled query lost its rows

**Found by** reading the check for new rules. Behind a pooler, a query's later write got no rows from a rule that a bypassing session had made while an earlier statement waited.

**Cause.** Such a query goes as one pipeline of extended messages, for which the server drops a rule's rows. The gateway looked for rules only ahead of the first statement.

**Fix.** It looks again behind each later write's Parse, which holds the table's lock. If it finds one, the rest goes as a Query in the same transaction, and the capture has a gap.
A `SHOW` leads that Query, since from PostgreSQL 18 on a single statement would leave the pipeline's block open, and a pooler in statement mode would end the session.

| Not taken | Why |
|---|---|
| Lock all the query's tables at its start | That changes the order of the client's locks. |
| Take an `xmax` on the table's catalog row for a new rule | A `GRANT`, or any change that was rolled back, looks the same. A table's second rule leaves none. |

**A first try hung the client.** The Flush behind the check was left to the recorder, which sends one only once for each of the client's messages.

**Cost.** One more round trip for each later write of such a query, until one of its user's clients has opened a block.

**Left.** The check reads the catalog under the transaction's snapshot, so REPEATABLE READ hides a newer rule. An `EXECUTE` takes no lock in its Parse.

**Tests.** `proxy/rule-made-amid-a-pooled-query`, `-in-statement-mode`, `rule-made-amid-pooled-queries`, and the marked `rule-made-behind-a-pooled-snapshot`.
