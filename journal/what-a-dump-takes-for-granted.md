# A restore differed from production where a dump takes something for granted

Both gave `regressions` on an unchanged server.

## The schema public

`pg_dump` 14 leaves out that everyone may create there, since that is its own version's default. A new database on 18 lacks the right. From reading, 15's dump has the opposite flaw on a 14 server.

| Option | Result |
|---|---|
| Demand a new `pg_dump` | It breaks set-ups, and helps no stored capture. |
| Begin with the defaults of the dump's version | Kept for earlier captures. It misses the owner, which no dump before 15 has, and may be wrong for a schema that was dropped and made again. |
| Record the owner and everyone's rights | Chosen. They are applied first, and the dump's own commands lead to the same state. |

Test: `restore/old-pg-dump-closes-the-public-schema`.

## Rows that an extension ships

A dump has only the rows that the extension's filter admits. A site had its own `spatial_ref_sys` row under a number that PostGIS ships too.

| Option | Result |
|---|---|
| Digest the whole table, and doubt a run if it differs | The mismatches stay, and each upgrade of PostGIS would be in doubt. |
| Copy every table of every extension | Queues and version marks would be copied too. A copied queue of requests could act outside the database. |
| Copy the filtered tables whole, and write only the rows that differ | Chosen. Unedited rows need no right to write. |

With another version of the extension, rows with new keys stay and production's win elsewhere, as when it is upgraded in place. That path has no test.
Final digests still cover only what the filter admits. Test: `restore/postgis-edited-built-in-grid`.
