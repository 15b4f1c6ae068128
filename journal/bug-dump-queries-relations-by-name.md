# `pg_dump` ran a user's code as production's superuser

**Found by** an independent model-run test of rights and secrets.

**How it showed.** A plain user put a table with statistics in the place of an accented sequence, or of an extension's table, while a start dumped it. Her function ran as the superuser.

**Cause.** `pg_dump` queries both by name. The patterns that excluded sequences left out names beyond ASCII, and all past the first 10,000.

**Fix.** Each pattern is now the shortest start of a name that no materialized view shares, spelled in character numbers. So a few cover any number of sequences.
Extensions' tables are read like all others, as their owner, and loaded in the order of their foreign keys. `pg_dump` reads only large objects.

`--schema-only` would lose the views' `REFRESH` entries, and a pattern cannot be negated, since `pg_dump` turns its `?` into a dot.

**Cost.** A base lists those loads in a new field.

**Tests.** `security/code-in-the-place-of-an-accented-sequence`, `code-in-the-place-of-an-extensions-table`, `restore/extensions-tables-refer-to-each-other`.
