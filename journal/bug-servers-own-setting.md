# A custom setting in the server's configuration counted as no change

**Found by** an independent model-run test of verdicts.

**How it showed.** A default joined `app.site` to a UUID. The test server's `postgresql.conf` had another site, and the run was `consistent`.

**Cause.** `pg_settings` lacks custom settings. `ReplacedValues` also ignored each setting that it did not list.

**Fix.** A capture keeps a digest of each custom setting that its code names. An unlisted setting that alters results reaches every default but a plain one.

**Left.** Earlier captures lack the digests, and names that code computes from rows are not asked for.

**Tests.** `judging/servers-own-setting-hidden-in-a-default`.
