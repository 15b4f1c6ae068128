# A gateway's restored folder trimmed a capture

**Found by** an independent model-run test of the gateways, as a lead. A drained gateway's folder was restored from before the drain. The gateway served while two recorders were
away and was then killed. The capture was complete without its 100 requests.

**Cause.** The file `life/known` lets a gateway serve without leaving word, since an unsealed stream is a gap already. A drain deletes it, and the backup brought it back.

**Fix.** A second file's name holds the time at which the file system made the first. No copy keeps that time, so a restored folder counts as new.

**No fix exists** for a whole disk that is rolled back, if the gateway then reaches no recorder in all its life. It sees just what a gateway sees after a crash, and that one must serve.
The manual says to empty the folder then. The same goes for a file system that keeps no such times.

**Cost.** A gateway whose folder was copied, or comes from an earlier release, needs two recorders before it first serves.

**Test.** `capture/restored-gateway-serves-without-recorders`.
