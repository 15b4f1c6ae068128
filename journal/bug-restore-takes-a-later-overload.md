# A restored definition called a later overload

**Found by** an independent model-run test of the restore, as a lead.

**How it showed.** A view called `label(anyelement)`, and `label(int)` was made afterwards. The restored view called that one, and an unchanged server had `regressions`. If the first function had a default instead, the call was ambiguous and `capture start` was refused.

**Cause.** A definition holds its callee's OID, and a dump only its name and its arguments' types. The fingerprint reads no expression.

**Fix.** A start notes the namesakes that each such definition does not call. They have other names while it is made, in the restore and again when it gets stand-ins.
Indexes, generated columns and partition keys run or plan code as they are made, and a generic function often calls its own overloads. So those get no renaming, and nor do operators, which cannot be renamed.
The restore compares what each object calls with production's, and names the ones that differ.

**Failed fix.** The first form renamed them for every check too. An independent model-run test found that a check of a whole row is restored after the rows, and then failed for want of the overload. Such a check now gets no renaming.

**Option that lost.** Reordering the dump would need its dependencies, and would not help the stand-ins.

**Left.** An earlier capture has no such notes.

**Tests.** `restored-beside-a-later-overload.sql`, `restored-with-a-later-overload.sql`, `restored-check-calls-its-own-overload.sql`.
