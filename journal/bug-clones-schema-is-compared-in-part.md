# A clone's schema is compared in part

Found by an independent model-run test of physical clones.

**How it shows.** A clone was adopted with another domain, without a schema, with a check that a killed `adopt` had lifted, or after `pg_upgrade` with another default. An untouched one was refused after `ANALYZE`, or for a null default that the upgrade dropped.

**Cause.** The outline listed only relations, routines and enums, and after an upgrade no expression. It also counted two things that change with no change of meaning.

**Fix.** `other-objects.sql` hashes every catalog of objects but those that it names. The start, `adopt` and each copy of a template compare that too. After an upgrade, `ReprintedDefinitions` compares the expressions of the capture's catalog, less what versions print differently. A table's own catalog row counts by its values.

**Not chosen.** Printing expressions when the recovery point is set takes locks on production. The start's catalog has them already.

**Cost.** PostgreSQL captures 9 gain `others`. Each restore runs two more catalog queries.

**Left.** After an upgrade, a change of only grouping, qualifiers, rights or a rule's body is missed. So is any change to a template that was upgraded after `adopt`.

**Tests.** `clones/clone-lacks-a-schema-made-during-the-start`, `clones/clone-with-an-altered-domain-is-adopted`, `clones/interrupted-adopt-drops-a-domains-check`, `clones/analyze-spoils-an-adopted-clone`, `clones/upgraded-clone-hides-a-changed-default`, `clones/upgraded-clone-with-a-null-default-is-refused`, `clones/upgraded-clone-keeps-its-expressions`.
