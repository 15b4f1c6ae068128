# A statement with an odd name lost its parameters' types

Found by a model's reading of the code, and shown by a case.

**How it showed.** A pooled session prepared `größe` and never had it described. Its column was widened, and it then ran in a capture. An unchanged server gave `regressions`.

**Cause.** The start read only ASCII names from `pg_prepared_statements`, since others may not convert. A name of over 63 bytes, which the server cuts, was not found either.

**Fix.** In a UTF-8 database it reads all whole names, and it looks a long one up by its start.

That left a long name beyond ASCII, and other encodings. The start now reads every name as bytes, which needs no conversion.
If client and database spell a name differently, or a pooler renames it, the types stay unknown. An error in the arguments of such a statement from before the start is then undecidable.

**Tests.** `replay/undescribed-statement-with-an-odd-name`, `capture/long-foreign-name-loses-its-types` and `replay/earlier-statement-of-unknown-types`.
