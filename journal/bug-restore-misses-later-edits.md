# Four more things that a dump lacks passed the fingerprint

**Found by** an independent model-run test of the operator's tools, and the last by running the scripts with PostgreSQL 13 as production.

Each gave `regressions` on an unchanged server, with no warning. The fingerprint exempts them all.

| Lost | Cause | Fix |
|---|---|---|
| A `SET` clause that a site gave an extension's function | It may hold a password, so it is not hashed. | It is stored unless it looks like one, and is repeated or named. |
| That a domain has no default | `CREATE DOMAIN` copies its base's, which production's got later. | The default is dropped again. |
| A function that a site replaced in an extension, or added to it, on another major version | Extensions' members were compared only on the same version of the server. | Those that may have been edited are compared by their source, and named. |
| Grants on an identity's sequence | `pg_dump` 13.23 and 14.23 omit them if the table has none. 14.12 and 18 do not. | They are granted again. |

**Left.** With another version of the extension, a site's patch cannot be told from that version's changes.

**Tests.** `restored-later-edits.sql`, `restored-without-an-extensions-patch.sql`, `capture/postgresql-14-is-recorded`.
