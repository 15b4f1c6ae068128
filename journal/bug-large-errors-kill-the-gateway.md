# Many large errors killed a gateway

**Found by** an independent model-run test of the gateway. 50 errors that each quoted 12 MB ran a heap of 512 MiB out, with or without a capture.

**Cause.** An error or notice of up to 16 MiB was gathered whole, and no budget counted it.

**Fix.** It is gathered only for a recorded session, and only if the budget has four times its size, which it keeps until its client has caught up. Otherwise it passes in parts, as larger ones did, and the gateway reads a short copy.

**Cost.** In a capture, one that finds no room makes a gap.

**Test.** `proxy/large-errors-kill-the-gateway`.
