# Two gateways' sessions were merged in a complete capture

**Found by** an independent model-run test of the core, as it replaced a gateway with no outage.

**How it showed.** After one gateway was drained and taken out of `cluster.toml`, and another was added, every capture had one session for two clients.
Its replay gave `regressions`, or was refused for its order. No fault was needed.

**Cause.** A session's ID ends in its gateway's seat. That was the gateway's place in the `cluster.toml` that it had started with, so the old second gateway and the new one both had 1.

**Fix.** A start hands the seats out, from the one file that it reads. It already refuses if that file lacks a running gateway. Gateways that join later agree on theirs as before, and so do the store's.

**Left.** A capture that an earlier release made so cannot be mended.

**Test.** `capture/replaced-gateway-shares-session-ids`.
