# A lost test machine hung a replay

**Found by** an independent model-run test of resuming. The machine lost its connections during the final comparison, and the command still waited minutes after it was back.

**Cause.** Only a capture's connections have a watch. The others waited for the kernel's first keepalive, after two hours.

**Fix.** They send keepalives every 15 s, and give up after eight.

**Cost.** None.

**Tests.** `slices/lost-test-machine-hangs-a-replay`.
