# A site's routine was lost in another version of its extension

**Found by** a model-made review of an earlier fix.

**How it showed.** A site had added a function to citext, or replaced one. PostgreSQL 18 has a newer citext, and its replay had `regressions`.

**Cause.** No dump has an extension's members, and they were compared only on the same version of it, since another is a change under test.

**Fix.** A start notes the routines that were added or replaced after their extension's last script. The restore names those that it lacks or has otherwise.

**Wrong guess.** The first try went by the routine's own row version. A `GRANT` on all of a schema's functions changes that too, and put every such upgrade in doubt. It now goes by the routine's dependencies, which only a replacement writes anew.

**Left.** Nothing tells a site's work from the extension's own if both were in one transaction, or if it came before the extension's last update or a `pg_upgrade`. A `SET` clause is not carried to another version, as an update would drop it too.

**Test.** `restore/sites-function-in-a-newer-extension`. `restore/sites-function-from-its-extensions-transaction` is expected to fail.
