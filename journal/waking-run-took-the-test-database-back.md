# A run that woke took the test database back

**Found by** an independent model-run test of the replay's core.

**How it showed.** A sliced run's command was suspended, and a second replay was let in. When the first woke, it cleared the gates and restored its slice, and the second run was lost.

**Cause.** A replay checked its reservation once, before its run began. After that only its attempt was fenced, and a slice's next try, or a run that starts over, makes a new attempt from a new restore.

**Fix.** Before it clears the gates, restores or begins a first attempt, a replay checks on the recorders that a command of its run still has a reservation. A sliced run also checks once a second, and otherwise ends as `inconclusive` without touching the gates.

**A fix that failed.** The first version looked for a rival's reservation. An independent model-run test of that fix woke the run after a `restore` had finished, and it wiped that restore and a migration.

A run that was refused as it started over was also deleted, like a new run that is refused, and the mismatches of its first pass with it. That was found by reading. Such a run now ends as `inconclusive`, and keeps them.

**Cost.** A few small reads from the recorders for each slice, and each second of a sliced run.

**Tests.** `slices/waking-sliced-run-wrecks-another`, `waking-sliced-run-undoes-a-restore`, `ReplayTest.aRunThatIsRefusedAsItStartsOverKeepsItsMismatches`.
