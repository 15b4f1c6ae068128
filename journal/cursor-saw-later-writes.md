# A cursor on the store saw later writes

Found by an independent model-run test of the store's SQL.

**How it showed.** A transaction opened a cursor, deleted the rows and fetched none. PostgreSQL returns the rows as of the Bind.

**Cause.** A Bind only stored the portal, whose statement began at the first Execute. For the same reason a cursor that came first in its transaction saw other
sessions' later commits.

**Fix.** The Bind of a read takes the transaction's snapshot. Before a write, every portal that reads runs to its end and holds its rows, as a suspended one already did.
So the capture has the read before the write, and a replay needs nothing new.

A frozen view of the transaction's changes for each portal would hold no rows, but a replay would have to learn when each was bound.

**Cost.** A cursor that is open across a write holds its rows, within the limit of 64 MiB a session.

**Tests.** `store-sql/cursor-sees-later-writes` and `cursors-and-prepares-replay`.
