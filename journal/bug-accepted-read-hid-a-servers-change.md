# An accepted read hid an upgrade, or an extension's setting

**Found by** an independent model-run test of the operator's tools, in two forms. Each run was `consistent` with the baseline's list.

| Form | Cause | Fix |
|---|---|---|
| The read gave -2 for 0 on version 18. Its session had a temporary table from before the start, or any client had granted a role. | A statement that asks about the server is exempt, and was known by its excuse for failed lookups. The widest doubts have that excuse too. | They are told apart by their further excuse, for errors of the schema. |
| `pg_trgm.similarity_threshold` was raised, and a search found nothing. | `pg_settings` lacks an extension's settings until it is loaded, so no change was seen. | Those of common extensions and languages that alter results are asked for by name. |

**Not chosen.** Loading each extension on production, which runs its code. Reading `pg_file_settings`, which needs a superuser on both sides.

**Left.** The settings of other extensions, in the server's configuration.

**Cost.** An earlier capture lacks these values, so any that the test server sets counts as a change.

**Tests.** `judging/accepted-read-of-a-pooled-session-hides-an-upgrade` and `judging/accepted-read-hides-an-extensions-setting`.
