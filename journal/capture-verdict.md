# One verdict for a capture

## The problem

Two `capture stop` commands can see different things: one gives up on a gateway just before its seal arrives. The vault
has immutable keys and no compare-and-set, so both could write a manifest, to different recorders.

## Options

| Option | Why not |
|---|---|
| First write wins on each recorder | Three writers can get one recorder each, and repair would have to choose. |
| Keep every verdict, and let a gap win | A capture that was reported complete, and replayed, could turn into a gap. |
| A lease for the stop | It depends on clocks, and a paused command outlives it. |
| **Paxos with the vault as its acceptors** | Chosen. It is under 100 lines on `put`, `keys` and `get`, and recorders need nothing new. |

With the check for a higher ballot removed, 9 of 60 seeds of `VaultFaultTest` and 3 of 40 racing-stop seeds fail. With
unsealed streams ignored, 5 of 40 fail.

The same agreement decides a start: its own command proposes the opening, and a later one that hears no heartbeat
proposes to abandon it. The heartbeat only spares a live command. Safety does not depend on it.

## A vote with no good copy

A vote could reach one recorder, its command die, and that copy then be damaged. The recorders list such a blob and cannot
read it, so every later stop was refused, and the capture blocked new starts. The same held for the chosen value's own
key. Skipping an unreadable vote is unsafe, since it looks just like a confirmed one that lost two copies.

Now a value counts only through an empty `accepted` key, written once the value is confirmed. An empty blob has nothing to
damage, and the value behind it has two copies. A chosen key with no good copy is written again from the highest vote. It
costs one more write for each of a capture's decisions. `DamagedVoteTest` cuts a stop off at each of these writes.

## Counts while recording

Listing the blocks would count those that only one recorder has. A stream writes a small note after its confirmations
instead, at most twice a second. The last note also dates the gap of a gateway that is lost.

## Measurements

On a shared 32-core VM with a load average of 55, hot-row ran at 25,178 requests/s from 1,000 connections on 20 tables
for 25 s. A recorder was killed after 10 s. The capture was complete, with exactly the 629,709 requests that the clients
counted, at 17.9 bytes a request without result rows and 28.3 with them.

## Import

Lines may come in any order, and a command has no disk of its own to rely on, so sorted runs go to the vault as
recomputable blobs. Three million shuffled lines (226 MB) took 11.0 s and 35 s of CPU on 8 shared cores. A profile put 15%
of the samples in Jackson's shared buffer pool. With a pool for each thread they took 8.2 s and 23 s of CPU. Export
took 3.6 s. Both runs were single, on a loaded machine.
