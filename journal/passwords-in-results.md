# The catalog's passwords reached captures in results

**Found by** a review of the fix that masks the server's hashes. `explain` printed the passwords of a user mapping, a subscription, a routine and `primary_conninfo`.

**Cause.** A result's first rows, or its error's message, were kept whatever they came from.

**Fix.** `Exposure` sorts statements by the catalogs that they can reach, through views and routines too. One that reaches options keeps no rows, since `pg_options_to_table`
gives a password with nothing around it. One that reaches code, queries or settings loses them if they have what looks like a password. A `FETCH` or `EXECUTE` counts as the worst of its session so far.
The digest stays, so the results are still compared.

Masking by value in all results was not taken: it would hide the application's own data from reports, and from the comparison of single columns.

**Left open.** A view or routine that is made during the capture is known only to the gateway that it passed. A query whose text is computed is not read.

**Cost.** Two patterns for each new statement. A look-up for each token, where the database has such views or routines.

**Test.** `security/catalogs-give-passwords-away`.
