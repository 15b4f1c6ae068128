# Data in dynamic SQL was taken for a command on the server

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A `crosstab` for the customer 'Grant Smith', and a join `ON role = roles.id` that selects a `label`, each ended the replay as one that would act outside the test database.

**Cause.** The check of dynamic SQL could not find a dollar quote's end, so it read all strings as code once a command had one. It also looked for `COMMENT` and `LABEL` where no command begins.

**Fix.** A small lexer in the test database takes out strings and comments, dollar quotes and nested comments included. Strings count as code only in `DO` and in a new routine. `COMMENT` and `SECURITY LABEL` count only at a command's start.
A back reference does not do it: the server takes the longest match, which runs to the last such tag.

The same tester found `set_config` replaced by Reprise's stand-in inside a value of dynamic SQL, and as a table's name, which gave false regressions. It is now replaced only in code, and only where it is a call.

The lexer takes a second a megabyte, and an independent model-run test of this fix had a large value outlast its client's timeout with it. The earlier check now runs first, and the lexer only where that sees something.

That tester also found `THEN copy` taken for a command. Outside code, a command now begins only behind a semicolon.

**Cost.** A command with such words, or a dollar quote that has them, takes that second a megabyte, in the replay's time of its statement.

**Tests.** `replay/dynamic-sql-is-taken-for-a-server-command`, `security/quotes-in-dynamic-sql-hide-no-command`, `replay/set-config-is-replaced-outside-calls`, `replay/large-value-in-dynamic-sql-outlasts-its-timeout`, `replay/column-named-copy-ends-a-replay`.
