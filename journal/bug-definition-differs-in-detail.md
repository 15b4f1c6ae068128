# A new version's definition could differ in its name, rights, identities or built-ins

**Found by** a model-made review of the comparison of definitions.

**How it showed.** `extract` in a new view is `date_part` on version 13, and another function with another type from 14 on. The hashes were equal, since PostgreSQL stores no dependency on a built-in. So they were for other grants or another kind of identity, and an index under another name was skipped as missing.

**Fix.** A stop keeps a second hash for each object. It covers grants to others than the owner, identities, and the built-in functions in its stored expressions, by name and result type. An index or constraint that is missing differs if its table has another with the same hash.

**Left out on purpose.** Each of these would make an ordinary upgrade `inconclusive`:

- `MAINTAIN`, which version 17 adds to `ALL`, and the identities that its partitions show
- built-ins' parameters, which versions widen, as for `array_append` and `jsonb_strip_nulls`
- casts, clocks and volatile functions, which a replay's stand-ins add or replace

**Cost.** The query of the catalog also searches the stored expressions.

**Tests.** `MadeDefinitionsIT`, and the scripts `code-defines-otherwise` and `definitions-made-alike`.
