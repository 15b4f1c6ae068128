# Row changes that outlive a gateway

## Problem

The slot was temporary, and ended with its one connection. So a killed or drained first gateway, a pause of 6 s, a reset connection or a jump of the server's clock
cost a capture all its row changes. Two open cases showed it.

## Options

| Design | Survives | Price |
|---|---|---|
| A lasting slot | Even a restart | Nothing drops it once the gateways are gone. |
| Two gateways each read a slot | One of two gateways | Twice the decoding. A clock jump ends both senders. |
| A second gateway keeps a temporary copy | One of two gateways, and a clock jump | Nothing for a sole gateway that is killed. The holder needs a successor too. |
| **The guard keeps that copy** | All of those, and a sole gateway's restart | Slots stay for 45 s after the last gateway has gone. It takes four free slots. |

Only the last was built. The guard was already a loop in the server. It sends nothing, so it does not notice that its client has died. It is an ordinary session, so
`wal_sender_timeout` does not apply to it, and a fast shutdown ends it at once.

## What makes it exact

- **The server elects the reader.** Every gateway copies the spare to the same name, so only one succeeds.
- **No agreement is needed.** A bookmark is stored after its parts, and names them all. Each reader's parts have keys of their own. So one that wakes from a pause can only add true bookmarks.
- **The slot moves only to a stored bookmark,** so no spare is ever ahead of the recorders. A new reader still checks that.
- **A shutdown does not wait for the recorders.** A sender waits for the flushed position, or for the written one if none is given. So each report of a bookmark is followed by one that names only what has come.
- **A transaction that spans parts** ends its last part, and bookmarks lie only between transactions.

The first plan was a new copy every second, and each copy syncs files. But the reader names its own start, so the spare is renewed only when the slot's `restart_lsn` or `catalog_xmin` moves.

## Left

- A restart or failover drops temporary slots. `RowPrefix` gives what was stored until then.
- A command cannot read on by itself, so a stop needs one gateway that answers.
- A checkpoint ends the owner of each slot that is past the limit, in the order of the server's array. The guard at first ended the sender and then dropped the spare, and `SlotIT` caught a
  checkpoint ending the guard in between. The spare now goes first. It can still lie ahead of the slot in that array, if another slot was dropped meanwhile. A blocked sender may then stay until `tcp_user_timeout`, 30 s.

Tests: `SlotIT`, `row-changes/reader-stands-still`, `sole-reader-is-killed` and `clock-jump-drops-the-slot`, and `operations/slots-gateway-cannot-be-drained`.
By hand, `shop` on PostgreSQL 19.0 with its sender ended in mid-capture replayed as `consistent`.
