# A URL that may only read gave a user's code the closed catalogs

**Found by** a model-made review of [the confined reads](bug-reads-that-no-owner-confined.md).

**How it showed.** Production's URL had only `pg_read_all_data`. A table's owner made statistics behind a stop's check, and their function ran as the URL's user, who may read `pg_authid`.

**Cause.** `Stakes` counted only users' tables as a gain, so an owner who may read them all seemed to gain nothing.

**Fix.** A catalog that the URL may read and the owner may not is a gain too. The start is refused until the URL has `pg_stat_scan_tables`, as the guide asks, or `--trust owners` names the risk.

`check` had no `--trust`, so it exited 3 for good where a start with that option worked. The two commands now share the option and the test.

| Not taken | Why |
|---|---|
| Run the query as `pg_read_all_data` | That role has the same catalogs. The URL has no other that could own the confining function. |
| Refuse only if a password is stored | One can be set between the start and the stop, which would then leave every table unread. |

**Cost.** Such a URL needs one more `GRANT`. `_upgrade-guide.sh` now gives it, as the guide does.

**Tests.** `security/code-made-behind-the-check-reads-the-catalogs`, `operations/guide-without-a-superuser`.
