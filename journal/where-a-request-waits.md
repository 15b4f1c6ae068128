# Where a request waits for its predecessors

## Problem

The critical path of the reference workloads was estimated at 1.5 to 5.6 million steps, and each step is serial. Ten minutes for
hot-row leaves 400 µs a step, and three hours for hot-write on machines 1 ms apart leaves 1.9 ms. A store needs one round
trip for a snapshot, one for a read, and one plus a replicated sync for a commit, so the replayer's own hops decide whether
the targets can be met. The second problem is the paused agent: if it holds a predecessor, thousands of sessions wait for it.

## Options

| Where it waits | Replayer hops after a predecessor finishes | A paused agent |
|---|---|---|
| In its agent; agents tell each other | gateway → agent → agent → gateway: 3. Inside one session: 2. Up to 500 × 499 links. | stalls its dependants at once |
| In its agent; gateways tell the agents | gateway → agent → gateway: 2, inside one session too | stalls its dependants at once |
| In its gateway; gateways tell each other | 1, or 0 on the same gateway or inside one session | stalls nothing until its pages run out |
| In the store's sequencer | 0 for commits | the same |

The sequencer was ruled out on paper. PostgreSQL has none, so the scheduler would exist twice, and the sequencer sees a
snapshot being taken, not the read being completed.

## Choice

The gateway. Agents pass pages of the plan on as they are, at least three pages ahead in each lane, and
fetch results in batches. Nothing that an agent does is urgent, so it needs only request and reply with idempotent
messages, and agents never talk to each other. The same gate serves both back ends.

A notice is "session S has finished its step at position P". It only grows, so a repeat is harmless. Notices go to every
other gateway once a loop turn with no acknowledgement. Five times a second each gateway asks the others about the sessions
that it is waiting for, which repairs any loss with no sequence numbers.

Dependencies name a request's ID and not its number in the session. IDs grow within a session too, and they let one
number per lane, the saved mark, stand for every session in it. So ended sessions can be forgotten.

## The other sides, measured

864f77f builds three of them, each chosen by `-Dreprise.trial`, and bf09fee removes them. They survive no fault, and each
is its design's most favourable form: pages still go to the gateway ahead of time, and questions are asked when a step is
admitted, up to 64 steps before its turn.

The figures are requests a second over the later half of one run each, on an otherwise idle 32-core VM with 4 gateways, 2
agents and 5,000 rows a table. hot-row has 2.5 million requests and hot-write 1 million. Every run was consistent.

| Waits in | Learns from | `trial` | hot-row | hot-write |
|---|---|---|---|---|
| its gateway | every gateway, of every completion (chosen) | `NONE` | 229,000 (see below) | 98,000 |
| its gateway | the gateway that it asked | `ASKED` | 240,000 | 102,000 |
| its gateway | an agent, which relays the gateways' notices | `RELAYED` | 216,000 | 83,000 |
| its agent, which permits each request | every gateway | `AGENT` | 185,000 | 85,000 |

The first hot-row figure is not quite like the others. Its own run was cut off by the benchmark's time limit, so it comes
from the run that also undid the batching of f776590 (replay-speed.md). That run did hot-write at 116,000.

Waiting in the agent costs 13 to 19% on loopback, where a hop is cheapest. It adds two hops to every step inside a session,
so on machines 1 ms apart it should cost about 1 ms a step more. That was not measured. Relaying costs 6 to 15%.

Asking came out 4 to 5% ahead of telling everyone. That is inside the noise: like runs on other VMs differed by 15%.
Broadcast stays, because it keeps no subscriptions that a lost connection would have to restore. Its cost grows with the
number of gateways and asking's does not, so this is the first thing to revisit beyond about eight.
