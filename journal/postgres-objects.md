# What a PostgreSQL statement touches, and what it made up

## Tokens, not a parser or EXPLAIN

EXPLAIN misses triggers, cascades and function bodies, and `pg_locks` costs six times a trivial query. A SQL parser would
reject much of PostgreSQL's grammar and all of PL/pgSQL. So the analysis reads tokens: any name that could be a table or a
routine counts, and only a few simple forms narrow an access to rows. Relations that share a name are one object, which
makes the search path irrelevant. Every mistake of this kind adds an edge, and none drops one.

Tables alone were too coarse for deciding which READ COMMITTED writes had raced. A trigger that reads `products.price` would
race with every change of `products.stock`. Reads and changes therefore carry a mask of columns, and a locked row is not
exposed to races at all. The test application, with two triggers and four foreign keys, replays with nothing undecidable.

## Sequences without logical decoding

Decoding would give every stored value, but needs `wal_level = logical` and a restart. `lastval()` and `currval()` raise an
error if nothing was drawn, which would abort the client's transaction. But each `nextval` reads the sequence's one block, and
`pg_stat_get_xact_blocks_fetched` counts that per session. The difference across a statement is its number of draws, and
guards `currval`. A run of draws that another session broke into, and defaults such as `gen_random_uuid()`, come from
RETURNING or from the rows that survive to the capture's last snapshot.

Calling `setval` before each replayed statement would have needed no change to the test database, but it serialises all
inserts on a sequence and cannot give back an interleaved run. Stand-in functions read the values from settings instead.

## Writes past the gateways

This was the first release's design. [postgres-bypass.md](postgres-bypass.md) tells why the server's log replaced it.

Every transaction ID that committed in the window must be a recorded transaction's. Subtransactions and autovacuum take IDs
too, and no probe shows them. An ID is put down to a subtransaction only if it lies within a recorded transaction that could
have one, and no snapshot ever listed it as running. The server's count of its own vacuums and analyses covers the rest, unless
a row carries one of those IDs. Other databases share the IDs, so a write there is a gap too. Counting sessions could prove
that no stranger was connected and lift that limit. It is not built.

The first version allowed one ID for every automatic vacuum or analysis. A test's direct UPDATE, overwritten through a gateway,
then passed as complete: autovacuum had gone over the catalog in the window, and taken no ID. The allowance now counts only
analyses of tables that have pages, and vacuums of tables that shrank or had rows updated or deleted in the window.
