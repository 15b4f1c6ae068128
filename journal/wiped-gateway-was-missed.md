# A gateway with an empty folder served without leaving word

**Found by** a review of [the lives of gateways](lives-of-gateways.md). The capture was complete with none of that gateway's 100 requests.

**Cause.** Only a file in the gateway's folder told of a drain, after which clients must wait for the recorders. An empty folder passed for "not drained".

**Fix.** The file now says the opposite: that the recorders know of a life which was not drained. Without it, clients wait.

**Left open.** A copy of the folder from before the drain has that file.

**Cost.** A new gateway, and each one at its first start on this release, takes no client until it reaches two recorders.

**Test.** `capture/wiped-gateway-serves-without-recorders`.
