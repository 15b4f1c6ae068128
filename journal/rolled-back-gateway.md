# A rolled-back gateway forgot that it had served

**Found by** an independent model-run test of the operator's tools. A drained gateway's whole disk was rolled back. It served 100 requests while two recorders were away, and was restarted.
Its next life reached the recorders before the stop, and the capture was complete without those requests.

**Cause.** Only the gateway's memory held that it owed the recorders word of a request. So the gap came only if that same life reached them or the stop.

**Fix.** Before a request goes on without word, the gateway makes the file `word-owed`. A life that finds it marks the open captures, as it would at its own first request, and then deletes it.
The mark has that life's name, so a capture which that life records takes no notice of it.

**Cost.** One empty file is synced, and only when the recorders take over a second. If the disk refuses it, the gateway logs that and serves.

**No fix exists** if the gateway stays away until after the stop. Take three histories, in each of which it is cut off from the cluster:

| History | What must happen |
|---|---|
| A. It was killed, and is started again. | It serves. Production's clients do not depend on the recorders. |
| B. It was drained, and is gone. | The capture is complete. |
| C. It was drained, rolled back and started again. | It does not serve, or the capture has a gap. |

The gateway has the same disk and gets the same messages in A and C, so it serves in C. The stop gets the same messages in B and C, so the capture is complete in C. A write still shows as one past the gateways,
but a read leaves nothing on the server. To close this, a gateway would never serve without the recorders, or every drain would be a gap, or Reprise would keep state of its own in production.

**Tests.** `capture/rolled-back-gateway-forgets-its-word`, and the marked `capture/rolled-back-gateway-stays-away`.
