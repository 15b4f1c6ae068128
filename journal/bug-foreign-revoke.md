# Someone else's `REVOKE` looked like a regression

**Found by** an independent model-run test of faults during a replay.

**How it showed.** The capture changed the schema, the test URL's user could make no event trigger, and someone revoked a right during the run. The verdict was `regressions`.

**Cause.** The outlines of what production left alone have no rights.

**Fix.** `LostRights` keeps the rights as a run begins. A difference is in doubt if a role that no captured statement names has lost one on an object that is still there,
under the same owner. A `REVOKE` in a routine or a `DO` block, or with `CASCADE`, may explain any loss. Recording production's rights at both ends would be exact, but needs a new format.

**Left.** A `REVOKE` from a role that the capture names, or beside such code: `judging/foreign-revoke-beside-captured-grants`, expected to fail.

**Tests.** `judging/foreign-revoke-beside-captured-changes`. `judging/own-revokes-are-no-foreign-work` guards against needless doubt.
