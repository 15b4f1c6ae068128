# Mixed builds

## Problem

A checkout's launcher rebuilds whenever the sources change, while the nodes go on with the old jar. A `replay` once hung
before its restore in that state. Which message differed was not recorded. Nothing marked a change of a message's layout:
the handshake had a protocol number, and nobody had ever raised it.

## Options

| Option | Why not, or why |
|---|---|
| Keep every message compatible | Rolling upgrades were never promised, and planners must run one Zstandard anyway. |
| Raise the protocol number by hand | It is what had failed. |
| A build time in the jar | Two machines that build one commit would refuse each other. |
| A checksum of the classes in the handshake | `drain`, `down` and `status` could then not reach the old nodes, so a recording capture could not be saved. |
| That checksum in each message's ID | Chosen, and the only one built. Five messages keep a fixed ID, and those are enough to upgrade. |

A jar's directory already holds each class's CRC, so a process reads no class for this. The first release answers an
unknown ID with the same words, so its nodes are told apart too.

A command stops at the first such answer. A node treats the peer as out of reach, since every caller already survives that.
`up` asks first, so that it starts no node beside those of another build.

The hang also showed that a stalled command spoke only once, and only if a node was missing. It now names its phase each minute.

## A `down` that cannot stop the capture

At first it warned and stopped the nodes, so the default lost the capture. The same held with the recorders away, or a mistake in `cluster.toml`.

| Option | Why not, or why |
|---|---|
| Refuse whenever the recorders cannot be asked | Every rebuilt checkout and every half-dead cluster would need the flag, and people would always pass it. |
| Drain the gateways | It turns production's clients away, and waits for sessions that may never end. |
| Ask each production gateway, by a message of fixed ID, whether it has an unsealed stream | Chosen. That is exactly what its stop would lose. One that does not answer counts as recording. |
