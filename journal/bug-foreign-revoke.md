# Someone else's `REVOKE` looked like a regression

**Found by** an independent model-run test of faults during a replay.

**How it showed.** The capture changed the schema, the test URL's user could make no event trigger, and someone revoked a right during the run. The verdict was `regressions`.

**Cause.** The outlines of what production left alone have no rights.

**Fix.** `LostRights` keeps the rights as a run begins. A difference is in doubt if a role that no captured statement names has lost one on an object that is still there,
under the same owner. A `REVOKE` in a routine or a `DO` block, or with `CASCADE`, may explain any loss. Recording production's rights at both ends would be exact, but needs a new format.

**Left.** A `REVOKE` from a role that the capture names, or beside such code: `judging/foreign-revoke-beside-captured-grants`, expected to fail.

**Tests.** `judging/foreign-revoke-beside-captured-changes`. `judging/own-revokes-are-no-foreign-work` guards against needless doubt.

## Versions of the catalog replace `LostRights`

Guessing from statements which rights a capture may have touched failed as soon as it named the same role. It also missed defaults, options, and changes that were undone.

| Option | Result |
|---|---|
| Count the database's sessions | Readers are allowed, counts lag, and each gateway's own short connections would have to be counted exactly. |
| Record production's rights at both ends | Exact for rights, and for nothing else. |
| **Record the `xmin` of catalog rows at both ends** | Chosen. It changes with any change, even one that is undone, and reading it takes no lock. |

`CatalogVersions` has a hash for each aspect of an object, and one for each role's rights on it. The two servers' hashes are never compared, only which of them changed.
An aspect that changed in the run and not on production puts differences in doubt. For an earlier capture, any change does.

A table that the run makes is now guarded beside the database's own event triggers too, which are muted for that one command.

**Cost.** For 4,000 tables, 0.23 s and 0.7 MB at each end, in one run. The catalog itself is 2.7 MB.

**Left.** Work on the same aspect of the same object as production's cannot be told from the run's own without event triggers. Types have no versions.

**Tests.** `judging/foreign-revoke-beside-captured-grants`, `foreign-work-that-no-trigger-sees`, `foreign-write-beside-event-triggers`.
