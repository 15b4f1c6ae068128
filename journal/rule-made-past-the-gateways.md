# A rule that was made past the gateways returned no rows

**Found by** a review of the fix for `rule-made-in-a-capture-loses-rows`, which knew only of clients' rules. A simple `UPDATE pg_settings` lost its rule's row too.

**Cause.** A gateway restates a simple write as extended messages, so that a probe can follow in its transaction. The server sends a rule's rows only to a Query.

**Fix.** Behind such a write's Bind, `RuleCheck` asks whether any rule returns rows, and the Execute waits for the answer. The Bind holds the tables' locks, so no rule
can come in between. If a table has such a rule that the start did not know, the session's writes go as Queries, with a gap.

| Not taken | Why |
|---|---|
| Hear of the rule from the log's watch | That is seconds late. |
| Ask ahead of the Parse | It misses a rule whose lock the write then waits for. |
| A probe that fails, and so spares the round trip | It needs a savepoint, and puts errors in the server's log. |
| Always send the Query, in a block of the gateway's own | Two more round trips, and the count of draws needs the Bind's lock. |

**Left open.** The probe reads the catalog under the client's snapshot, and no function shows a table's rules past that. So a REPEATABLE READ or SERIALIZABLE transaction from before
the rule misses it: `proxy/direct-rule-behind-a-snapshot`. So does an `EXECUTE` that waits for the rule's lock, as its Bind takes none, and any session if PUBLIC may not read the catalog.

These ways to close that were weighed later, and none was built. Each makes all simple writes under those levels worse, for a rule that hardly anyone makes.

| Way | Its price |
|---|---|
| Ask on a connection of the gateway's own | Each such write waits for one shared connection, and makes a gap if that fails. |
| Send the Query as it is | No Bind holds the table ahead of the probes, so inserts of several rows lose the proof of their keys. |
| Look for catalog rows that others have updated since the snapshot | A `GRANT` looks the same, and a table's second rule updates none. |

**Cost.** While a gateway records, a round trip and a scan of the user's rules and views for each simple `INSERT`, `UPDATE`, `DELETE` or `EXECUTE`. A simple `UPDATE pg_settings` is a gap.

**Test.** `proxy/direct-rule-loses-rows`.

**Replaced.** [Simple writes now go as they are](simple-writes-go-as-they-are.md), which closes what is left open above.
