# A statement with an odd name lost its parameters' types

Found by a model's reading of the code, and shown by a case.

**How it showed.** A pooled session prepared `größe` and never had it described. Its column was widened, and it then ran in a capture. An unchanged server gave `regressions`.

**Cause.** The start read only ASCII names from `pg_prepared_statements`, since others may not convert. A name of over 63 bytes, which the server cuts, was not found either.

**Fix.** In a UTF-8 database it reads all whole names, and it looks a long one up by its start.

**Left open.** A name that is not ASCII, if it is also that long, or the client or the database has another encoding.

**Test.** `replay/undescribed-statement-with-an-odd-name`.
