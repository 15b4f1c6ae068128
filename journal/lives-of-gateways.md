# Gateways that a capture did not account for

**Found by** independent model-run tests of trimmed captures, of the operator's tools and of the store's recording.

| How it showed | Case |
|---|---|
| A gateway was drained, started again, served and was drained again. The capture was complete without its requests. | `capture/drained-gateway-serves-again` |
| The command's `cluster.toml` lacked a gateway, with the same result. | `capture/stale-cluster-file-trims-a-capture` |
| A drained gateway that `up` started made a gap, although no client came. | `operations/down-loses-a-capture-without-allow-gap`, `operations/up-test-restarts-a-drained-gateway` |
| `status` showed no gap after a gateway was killed. | `operations/status-hides-a-gateways-gap` |
| On the store, a drained gateway was on the roster of a window that it never heard of. | `capture/drained-gateway-makes-a-gap` |
| Draining the first gateway dropped the row changes. | `operations/draining-the-first-gateway-makes-a-gap` |

**Cause.** On PostgreSQL the roster came from the command's file, and later lives from whoever answered at the stop. So silence counted as
"stayed drained", and an answer as "has served". A drain, on both back ends, looked only at what the gateway remembered.

**Fix.**

- Each life announces itself on the recorders and then looks for open captures (`Enrolment`). A start makes its folder and then looks for lives (`Lives`), so one of the
  two sees the other. A life that finds a capture marks it at its first request, and the stop goes by those marks (`Roster`).
- A start or stop whose file lacks a live gateway is refused. On the store, so is a stop that cannot ask an unsealed stream's gateway.
- `status` compares the unsealed streams with the lives that answer, on both back ends. On PostgreSQL it also reads the raw streams' notes.
- `up --test` and `up --control` on a running cluster start no production gateway.
- A store's gateway seals in every open capture when it drains. A seal that fails now fails the drain, unless its capture was deleted, and a drain waits for a seal that a stop has begun.
- `drain` refuses the gateway that holds the slot. `--allow-gap` is off by default, since the loss would show only at the stop.

**Not built.** A later life could join the recording, and another gateway could take the slot over. Both need the stop to merge streams that overlap. Making every first client wait for the
recorders would be simpler, but after a power loss it would keep production's clients out until all three are back.

**Cost.** After a drain, a gateway takes no client until it reaches two recorders. A life writes one empty blob and lists the captures once. The slot's gateway cannot be drained in a capture without losing the row changes, as before, but now says so.

**Tests.** The cases above, `capture/drained-gateway-serves-without-recorders`, `operations/up-test-undoes-a-drain` and `operations/status-hides-a-stores-gap`.
