# A restore compared citext as text

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A trigger's `WHEN (OLD.email IS DISTINCT FROM NEW.email)`, a view's `JOIN … USING` and `CASE email WHEN` gave `regressions` on an unchanged server. With hstore, the schema did not load.

**Cause.** Those forms have no place for an operator's schema. `pg_restore` parses them with an empty search path, and so finds text's `=`, or none.
Reprise made the same mistake wherever it printed a definition and ran it again: in lifted checks, and in views, routines, policies and triggers that get stand-ins. The fingerprint reads no expression.

**Fix.** A start notes each definition that has such a form and depends on a comparison outside `pg_catalog`. Just those are restored, and defined again, with that schema on the path.
`pg_restore` has no option for that, so [the dump is amended](bug-one-restore-for-each-search-path.md) as it is read.

A path for the whole restore was rejected: a plain user's `public.cardinality(text[])` would capture an admin's index, and run as the admin. So would it in one of these definitions.
There the path is not used, and the restore names the object, which puts differences in doubt.

**Left.** An earlier capture has no such notes. A partition's own definitions that a bypassing job makes are still parsed without the path.

**Tests.** `restored-hidden-operators.sql`, `restored-hidden-operator-beside-an-overload.sql`.
