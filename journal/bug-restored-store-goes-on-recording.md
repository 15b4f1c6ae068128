# A restored store was recorded into a stopped capture

**Found by** reading, as what [the fix for the next start](restored-store-records-a-stopped-capture.md) left.

**How it showed.** A backup from during a capture was put back after its stop. The gateways then sent all traffic to the recorders until the next start, while `status` showed no recording.

**Cause.** Only a start asked whether the open window's capture still records.

**Fix.** A gateway asks too, when it first meets a window, and ends it if not.

**Cost.** Three small calls for each gateway and capture. No client waits for them.

**Test.** `store/restored-store-goes-on-recording`.
