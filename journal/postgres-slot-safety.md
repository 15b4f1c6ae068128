# Keeping the slot from harming production

## The problem

The first slot was watched by the gateway, with `wal_sender_timeout` and `max_slot_wal_keep_size` behind it for a gateway that stands still. That was
the wrong guess: the two together hang the server. We paused the slot's gateway while another gateway's client wrote about 10 MB/s, under a limit of 64 MB.

| After | `pg_wal`, before | WAL sender | Checkpointer |
|---|---|---|---|
| 6 s | 81 MB | `WalSenderWriteData` | working |
| 9 s | 97 MB | `ClientWrite` | `ReplicationSlotDrop` |
| 45 s | 465 MB | `ClientWrite` | `ReplicationSlotDrop` |

The checkpointer signals the sender once, and waits for it. The sender then writes its "terminating connection" to a full socket. That write blocks, and no
timeout of the server's applies to it. A second signal ends it. `capture abort` sent one signal too, and did not look again.

Three more harms came with it. A `COPY` of narrow rows spills many times its log to `pg_replslot`, so a limit on the log is none on the disk.
`pg_basebackup` takes two senders, and we left one. And after a killed `capture start`, the gateways kept the slot, and their probes, for ever.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who enforces the limits | A PL/pgSQL loop in the server, as for locks. It signals until the sender is gone. It costs a connection, and ten small queries a second. | The gateway's thread, which stands still with the gateway. Another gateway: there may be none, and a partition cuts off both. |
| A sender that blocks once that loop is gone too | `tcp_user_timeout` of 30 s | As the only defence, it allows 30 s of log and spill files beyond any limit. Its price is that recorders that are away for 30 s under load now cost the row changes. |
| Measuring spill files | `spill_bytes`, less what it was before all of the then open writers ended and were streamed | `pg_ls_replslotdir` is exact, but needs version 15 and `pg_monitor`. `spill_bytes` alone only grows, so any long capture would reach the limit. `test_decoding` can stream open transactions and spill nothing, but then it prints no rows. |
| Version 13, which has no `spill_bytes` | No row changes | A slot with no bound on its files. |
| Senders for a backup | Leave two free, and give ours up when others take them | Checking only at the start misses a standby that joins later. |
| A killed start | The gateways watch the command's heartbeats. After 10 s without one they abandon the start, by the same vote that another command would use. | Just dropping the slot leaves the probes running. Stopping without the vote lets a paused start wake and report success. |

The settings are still checked from the gateway, because a `DO` block does not see a reload of the configuration while it runs.

## Result

In the same scenario, run once, the slot was gone between 6 and 9 s. `pg_wal` was 97 MB at 9 s, and 65 MB from 12 s on.

The first test of this passed for the wrong reason. A sender that waits for its socket still has some room in the kernel's buffer, so its last message fits.
Only later commits, each of which wakes it, fill that room. `SlotIT` now makes those commits, and checks that the sender does block.

## Turning it off

`--no-row-changes` makes no slot. By the medians in `docs/reference/postgres-speed.md`, row changes take 13% off the recording rate, on a machine too crowded to be sure of it. They stay
on by default, since without them a write past the gateways is a gap, and 28% of pg-boss's requests were undecidable.
