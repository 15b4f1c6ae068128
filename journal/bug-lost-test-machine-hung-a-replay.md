# A lost test machine hung a replay

**Found by** an independent model-run test of resuming. The machine lost its connections during the final comparison, and the command still waited minutes after it was back.

**Cause.** Only a capture's connections have a watch. The others waited for the kernel's first keepalive, after two hours.

**Fix.** They send keepalives every 15 s, and give up after eight.

**Cost.** None.

**Tests.** The case that showed it passes. It is not in the suite, since its fault must strike within a short time.
