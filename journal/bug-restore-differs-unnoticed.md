# A restore differed from production, and nothing looked

**Found by** independent model-run tests of restores.

**How it showed.** An unchanged server gave `regressions` beside a partition's own key name, an extension's owner or older version, an heir without its
parent's `NOT NULL`, an invalid index, a site's function or edit in `pg_catalog`, a right on a parameter, or a schema named `reprise`.

**Cause.** `Omissions` listed three things that a dump lacks, and all else counted as copied.

**Fix.** The list is turned round. `Fingerprint` hashes every catalog and column but those that `CatalogColumns` exempts by name, with no OIDs. A restore
compares its own with production's, and names what differs. Across major versions only the columns that mean the same on both count.

A doubt would also hide a real change beside such an object, so `Supplement` and `Repairs` repeat what they can. A start refuses a schema named `reprise`, and `roles` grants rights on parameters.

| Choice | Why |
|---|---|
| An invalid index is made by a concurrent build that another session obstructs | It needs no superuser, and one that was never ready reads no row. |
| An extension keeps production's version only if that lags its own server's default | Otherwise a newer package on the test server, which is the change under test, would not be tested. |
| Only functions that are immutable, or only compute, are made in `pg_catalog` | A replay gives no stand-ins to that schema. Others are named. |
| Owners, rights and expressions are not hashed | A restore names an owner or right that it may not give. Printing an expression takes a lock on production. |

**Wrong guesses.** `pg_dump --schema=pg_catalog` has a site's operators and types there, but never its functions.
`attidentity` was taken to mean the same on every version, but from 17 on a partition shows its parent's. An independent model-run test found that this hid an upgrade's regression (`restore/partitioned-identity-hides-a-regression`).
It also found that a sequence's type and a collation's encoding are only traces of history (`restore/copied-identity-hides-a-regression`).

**Left.** `CatalogVersions` and `SchemaOutline` stay, since stored captures and adopted clones hold their hashes. `OmissionReach` confines the doubt of a table, a missing routine or a setting by one pass over the capture. Any other difference puts the whole run in doubt until one replay is clean.

**Cost.** One more query of the catalogs at each end of a capture and in each restore, and a few small ones in the start's pause.

**Tests.** `FingerprintIT`, the scripts `restored-*` and `no-superuser-restore-beyond-a-dump`, and in `restore/`: `attached-partitions-own-key-name-is-a-regression`, `dropped-extension-is-a-regression`,
`restore-gives-an-heir-its-parents-not-null`, `restore-lacks-an-invalid-index`, `restore-lacks-what-a-site-made-in-pg-catalog`, `restore-takes-another-version-of-an-extension`,
`right-to-set-a-parameter-is-not-copied`, `base-silently-lacks-a-schema-named-reprise`.
