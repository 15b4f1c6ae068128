# `cancel` denied a replay that still planned or restored

**Found by** following up a lead from a model-run reading of the code.

**How it showed.** `cancel` said "no replay is running" while one restored.

**Cause.** It asks the test gateways, which learn of a replay only after its restore.

**Fix.** Only the message has changed: it says to interrupt such a replay's command. `cancel` still cannot end it.

**Test.** `ReplayTest.cancelClosesWhatAStoppedRunLeft` checks the advice.
