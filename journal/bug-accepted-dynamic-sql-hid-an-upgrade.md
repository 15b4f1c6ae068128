# Accepted dynamic SQL hid an upgrade

**Found by** a model-made review of the known limits.

**How it showed.** A routine's dynamic SQL computed another value on version 18. With its statement accepted, the run was `consistent`.

**Cause.** A question about the server differs after any upgrade, and is accepted for just that. It was known by the differences that its doubt excuses, which dynamic SQL and rules share.

**Fix.** A statement whose result may come from dynamic SQL or a rule is no such question. Its other result is an untested part.

**Cost.** One more line to accept for such a statement, if its result differs after an upgrade.

**Test.** The script `accepted-dynamic-sql-hides-an-upgrade`.
