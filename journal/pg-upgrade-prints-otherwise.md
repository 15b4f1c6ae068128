# pg_upgrade counted as a change to every table

Found by an independent model-run test of the operator's tools. After `pg_upgrade` from 15 to 18, a mended write made the run `inconclusive` for a change that nobody had made.

A restore keeps its definitions as its server prints them. Version 18 prints `MAINTAIN` among an owner's rights, and a view's columns without their table.

If the server's major version is no longer the restore's, a replay now restores the schema alone into a scratch database. A definition is unchanged if it prints as it did, or as it does there.
Roles are left out of that, since the scratch database shares them. Rules that undo each version's spelling lost: each new version would need more.

Cost: one restore without rows before such a replay.

Tests: `judging/pg-upgrade-counts-as-a-schema-change`, and `change-beside-pg-upgrade` for a real change among the spellings.
