# A constant null let a user's function run as the admin

**Found by** an independent model-run test of the guards. The planner made `f(NULL)` of an index on `f(id + (ARRAY[1])[2])`, and ran it in Reprise's session.

**Cause.** `PlannedCode` knew a null only by its word.

**Fix.** An argument no longer counts as varying if a constant part of it is a subscript, a field, an operator that may find nothing, or a call that is not on a short list. Nor does it
if it passes through a SQL function that names no parameter. This still reads text, so it follows the planner only as far as these rules go.

**Cost.** A start is refused for an index such as `f(id + sign(2))`, where `f` is a lesser user's. The error says which.

**Tests.** `security/strict-operator-makes-an-argument-constant`, and `planned-code-is-not-run-as-the-admin` for others of the kind and for ordinary indexes.
