# Unread rows of `RETURNING` filled a gateway

Suspected in a model-run review of the store's gateway, and then reproduced. Twelve slow clients each deleted 25 MB of rows by their keys, with `RETURNING`, and the gateway ran out of direct memory.

**Cause.** A write waits for its client only between pages, and a list of keys is one page. A client that is behind counted as 1 MiB, whatever waited for it.

**Fix.** Whatever a statement sends to a client that is behind counts as the session's memory, beyond 2 MiB, until the client has caught up. Without room the statement fails with 53200, before it commits.

**Cost.** One addition for each row that is sent to such a client.

**Test.** `store-sql/unread-returning-fills-a-gateway`.
