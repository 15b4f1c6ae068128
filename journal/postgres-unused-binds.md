# A Bind that is not executed, and passwords in prepared statements

This closes two items that [postgres-proxy.md](postgres-proxy.md) left open.

## A command that must come first

PostgreSQL counts a pipeline from its first Execute. A Bind's probes are Executes, so the server refused a `VACUUM` behind a Bind that the
client never executed. Only the end of the transaction clears that state, and it drops the Bind's portal too.

| Option | Result |
|---|---|
| Probe only once the Execute is in sight | Lost. A client that sends Bind, Flush and then Execute would have no known snapshot. |
| Bind the probes, and execute them later | Lost. Their clock would be that of the Execute, and a second Bind would come too late. |
| Sync ahead of a list of commands | Lost for Executes. `REINDEX TABLE` must stand alone only if the table is partitioned, and otherwise the portal must live on. Used for a simple query, which ends the transaction anyway. |
| Hide the refusal, Sync and run the command again | Chosen. The server decides, the refusal comes before any effect, and a command that it refuses would have dropped the portal by its own commit. It costs an error in the server's log. |

After a `VACUUM` the server's pipeline goes on in a new transaction, so a second one is rightly refused and is not run again.

PostgreSQL 18 also opens an implicit block there. A `LOCK` or `DECLARE` behind such a Bind then succeeds, and a `CALL` that
commits fails. The `CALL` has had effects by then, so it cannot run again.

## Statements prepared before the start

A replay prepares them as it connects, and the stop reads from their text which tables an `EXECUTE` would have written.

| Option | Result |
|---|---|
| Mask what looks like a password | Lost. It missed bare arguments. |
| Empty strings, as in recorded statements | Lost. `''::int` cannot be prepared. |
| A stub to prepare, and the blanked text beside it | Lost. It changes the capture's format. |
| `NULL` for each string | Chosen. It has the same unknown type. Where the grammar needs a string, as in `date '…'`, that is kept and masked, or emptied for a text type. |
