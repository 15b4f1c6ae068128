# The base kept passwords with symbols, and those beside the code that uses them

**Found by** an independent model-run test of rights and secrets.

**How it showed.** A test database had passwords that begin with `$` or `%`, those given to a wrapper around `dblink`, and those in a `SET` clause, a default, a routine's result or a joined string.

**Cause.** Any `$` or `%` passed for a placeholder. Each text was judged alone, and only its own `password=` was masked.

**Fix.** Only listed placeholders are spared. `OutgoingRoutines` follows calls by name, for the dump and for the stored catalog. Strings that complete a password are masked too.
A routine that returns a connection string with a password counts as reaching outside, since its masked result would differ.

**Tests.** `security/password-with-a-symbol-stays-in-the-base`, `wrapped-dblink-keeps-its-password`, `passwords-beside-outgoing-code-are-blanked`, `PasswordsTest`.
