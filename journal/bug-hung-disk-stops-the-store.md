# A sequencer whose disk hung stopped all commits

**Found by** a model-run reading of the code, and then shown in the simulator.

**How it showed.** Commits went on through the followers' disks until the log's end filled its share of memory. From then on each failed with "the store's disk is behind".

**Cause.** Heartbeats wait for no disk, so the sequencer kept its place.

**Fix.** It resigns once a sync has taken 10 s and both followers have synced more. A voter whose disk hangs does not campaign, and `status` names it.
A shorter limit would end a replay's attempt for a mere stall of the disk.

**Cost.** Commits can still wait for up to 12 s.

**Test.** `HungDiskTest`.
