# Many slow readers killed a gateway

**Found by** an independent model-run test of the gateway. 800 clients that did not read their results ran a gateway with 512 MiB out of direct memory, with no capture.

**Cause.** Each link could have 1 MiB unsent, a limit that was meant for the few links between nodes.

**Fix.** A session's two links stop at 64 KiB, as the store's do. The kernel's buffers come on top, as they do directly.

**Cost.** [A large result takes about a fifth longer](costs-of-exact-rules.md#large-results-and-copy).

**Left.** Memory still grows with the number of stalled sessions, by about a fifth as much.

**The first case again.** With 800 clients the gateway outlived the stall, but the reads stood still after 179 results. The kernel's memory for TCP was nearly used up, and its connections were backing off. With 500 clients in 320 MiB, the same for the heap, all passed in 40 s.

**Test.** `proxy/many-slow-readers-kill-the-gateway`.
