# A run that woke took the test database back

**Found by** an independent model-run test of the replay's core.

**How it showed.** A sliced run's command was suspended, and a second replay was let in. When the first woke, it cleared the gates and restored its slice, and the second run was lost.

**Cause.** A replay checked its reservation once, before its run began. After that only its attempt was fenced, and a slice's next try, or a run that starts over, makes a new attempt from a new restore.

**Fix.** Before it clears the gates, restores or begins a first attempt, a replay looks on the recorders for a granted reservation of the test database by anyone but its own run. A sliced run also looks once a second, and then ends as `inconclusive` without touching the gates.
It looks for a rival, and not for its own reservation. So a command that wakes after the other has finished goes on, and so does one whose run was resumed elsewhere.

A run that was refused as it started over was also deleted, like a new run that is refused, and the mismatches of its first pass with it. That was found by reading. Such a run now ends as `inconclusive`, and keeps them.

**Cost.** A few small reads from the recorders for each slice, and each second of a sliced run.

**Tests.** `replay-core/waking-sliced-run-wrecks-another`, `ReplayTest.aRunThatIsRefusedAsItStartsOverKeepsItsMismatches`.
