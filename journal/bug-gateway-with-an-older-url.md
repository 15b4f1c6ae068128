# A gateway with an older URL served unrecorded

**Found by** an independent model-run test of the operator's tools. A drained gateway was started again from a `cluster.toml` that named another database. The capture was complete with 1 of 101 requests.

**Cause.** Only a start compared the gateways' URLs with its own. A later life took the captured database for another, whose clients need no word.

**Fix.** A life that begins during a capture compares its URL's database with the start's notes. If they differ it does not join, and any client's first request leaves word, which is a gap. Until the start has saved those notes, any client's request counts too.

**Cost.** One more read from the recorders as such a life begins.

**Test.** `capture/gateway-with-an-older-url-serves-unrecorded`.
