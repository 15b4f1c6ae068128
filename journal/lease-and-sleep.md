# A lease that outlived a sleeping machine

**Found by** reading the code, and shown in the simulator only: no process here can have its monotonic clock stopped.

**How it showed.** A sequencer's machine slept, another was elected, and on waking the first handed out a snapshot that lacked a confirmed commit.

**Cause.** The lease ran on the monotonic clock, which stands still in a sleep.

**Fix.** The lease must also hold by the wall clock. A jump forward ends it until the next heartbeat, within 50 ms. A jump back changes nothing.
A machine that stops both clocks is still not noticed. Only a round of heartbeats for every snapshot would cover that.

**Cost.** One more reading of a clock for each snapshot.

**Test.** `StoreScenariosTest.aSequencerWhoseMachineSleptHandsOutNoOldSnapshot`.
