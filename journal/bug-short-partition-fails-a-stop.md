# A short partition failed `capture stop`

**Found by** an independent model-run test of captures under faults.

**How it showed.** With production cut off for 15 s, the stop exited 4: "The connection attempt failed". The manual gives it two minutes.

**Cause.** That patience covered only connections that were open. The driver gives a login up after 10 s.

**Fix.** A start's or a stop's login that times out, or finds no route, counts as a lost link, and is tried again for two minutes. A refused one still fails at once.

**Test.** `capture/short-partition-fails-a-stop`.
