# A salvage ran through the first of two crashes

**Found by** an independent model-run test of the operator's tools. An emptied unlogged table gave `regressions`.

**Cause.** The server shows only its last recovery, and the streams show an outage only if a gateway had two sessions.

**Fix.** Each recovery or shutdown ends with a checkpoint in the WAL, which is read anyway. If there are several, a salvage ends before the first. Its time has whole seconds only, so the finer evidence still counts where it shows the same event.

**Not taken.** To ask each session for its server's start. That costs a query at each login, and a backend's crash does not change it.

**Left.** Where the WAL is not read, nothing shows the first crash. With a URL that may not read it, the run was `inconclusive`, for the settings that a restart reloads. A recycled WAL was not tried.

**Test.** `capture/salvage-spans-the-first-of-two-crashes`.
