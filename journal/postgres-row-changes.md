# Recording row changes

## The problem

Statements alone cannot say what a write past the gateways did, or what `random()` gave. The first made a capture useless, and the second
tainted everything downstream: 28% of pg-boss's requests were undecidable. The server's logical decoding knows both. But a replication slot is
the classic way to fill a production disk.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Plugin | `test_decoding`, which needs no DDL | `pgoutput` needs a publication. In a prototype, one `FOR ALL TABLES` made `UPDATE` fail on tables with no key. |
| Slot | Temporary, and never resumed | A lasting one survives a lost gateway, and so can be forgotten. Resuming also needs the server to wait for the recorders. Losing the changes costs only exactness. |
| Transport | The streaming protocol | Polling `pg_logical_slot_get_changes` decodes again from the slot's restart position on every call, which is up to 15 s of log. |
| Client | The gateway's own wire, on a loop of its own | The JDBC driver allocates whatever a message's length says, and nodes exit when out of memory. One 1 GB value would have cut production's clients off. |
| Stored form | The plugin's lines, compressed | Parsing in the gateway costs production's machine time, and most lines are never read. The price is that the parser must keep reading that text. |
| End marker | The log position after the last snapshot | `pg_logical_emit_message` would show up in the user's other subscribers. |
| Cuts | By transaction ID | In a prototype with 32 clients, 12.6% of snapshots matched no prefix of the log. `SlotIT` builds the state under each of its snapshots, beside six writers. |

## What the stream does not prove

A commit can be in the log before the slot's start and still be invisible to the first snapshot, if it waits for a synchronous standby just then. It is
then missing from the stream. So nothing concludes from a transaction's absence that it changed no rows: it is handled as without row changes.
Checking the stream against the physical log was dropped, since an `ON CONFLICT` that loses its race writes to that log and decodes to nothing.
