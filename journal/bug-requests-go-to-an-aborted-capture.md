# Requests went to an aborted capture

**Found by** an independent model-run test of the store. After an abort and a new start, the capture was complete with 1 of 101 requests.

**Cause.** A request that failed before its snapshot went to the last capture that its gateway knew of, and an abort tells no gateway.

**Fix.** Such a request is also kept until the store's next answer, and recorded again if that shows a new capture. Telling the gateways of an abort would not reach one that is cut off.

**Cost.** Such requests ask the store for a snapshot during a capture too.

**Tests.** `store/requests-go-to-an-aborted-capture`.
