# A rolled-back gateway that stayed away left no gap

**Found by** an independent model-run test of the operator's tools. It served without two recorders and was killed, and the capture was complete with 0 of 100 requests.

**Cause.** It told only the recorders that it served.

**Fix.** It also tells the other gateways, before it serves and then each second, and one that records marks the gap. [The argument that no fix exists](rolled-back-gateway.md) needs a gateway that is cut off from all of those too, which [a later fix](bug-rolled-back-gateway-reaches-no-node.md) covers.

**Cost.** Its first clients wait up to 250 ms longer if a peer is silent.

**Tests.** `capture/rolled-back-gateway-stays-away`.
