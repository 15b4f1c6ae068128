# Passwords reached captures through computed SQL

**Found by** a review of the fix for passwords in results. A case with twelve forms then showed nine.

**How it showed.** `explain` printed the password of `run(format('ALTER ROLE x PASSWORD %L', $1))`, and a user mapping's in the result of `dump('pg_user_mappings')`.

**Cause.** Commands and catalogs were found only where one string spelt them out.

**Fix.** A result of dynamic SQL is dropped if it looks like a password. `Spliced` joins a statement's strings and arguments. If they name a catalog of options, the result is dropped whatever it is.
If they, or a routine's strings, make an `ALTER` or `CREATE` with a password, the statement loses its values and is not replayed.

Dropping every result of dynamic SQL lost: a table with an audit trigger would have no rows in any report. So a bare password still gets through if its query comes from a table,
as the application's own data would.

**Cost.** For a statement that may reach dynamic SQL, a gateway scans up to 64 KiB of its values twice, and its first rows once.

**Test.** `security/computed-sql-gives-passwords-away`.

An independent model-run test of this fix found a routine left out for two unrelated messages. Without `EXECUTE`, the strings must now be in one statement: `security/message-about-a-password-is-not-replayed`.
