# `check` and `roles`

A new user needed six starts to reach a verdict, since each found one obstacle. Copying roles took a dozen lines of `sed` and `setsid`.

`check` could have restored the schema into a scratch database, as a start does. That stops at the first error, locks every table on production, and changes the test server. So it only asks the catalogs.
Where a start has a check of its own, `check` runs the same code. SQL that a newer server rejects is still found only by the start.

`roles` reads the catalog and not `pg_dumpall`, whose script alters roles that exist. It gives each attribute by itself, so that a refused one costs no other. It leaves out memberships of `rds_iam`,
which would pass to the URL's user and end its login by password. No managed service was tried.
