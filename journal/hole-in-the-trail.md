# A partition hid a write past the gateways

**Found by** an independent model-run check of clients' records on PostgreSQL. The capture was complete, and its replay reported regressions.

**Cause.** The log's trail carried on from any listed part, even one that a single recorder held. A stop that listed the other two recorders
missed that part, and parts did not say where they begin.

**Fix.** A part that someone else wrote, or whose write failed, is stored again before the next one rests on it. Each part names its beginning, and
a stop treats a trail with a hole as a log that could not be read.

**Cost.** One more write at a takeover and at the stop.

**Test.** `capture/partition-hides-a-direct-write`.
