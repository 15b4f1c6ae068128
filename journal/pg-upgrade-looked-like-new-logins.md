# `pg_upgrade` looked like a change to logins

Found by an independent model-run test of the operator's tools, which followed the guide word for word.

**How it showed.** The run was `inconclusive`: "it cannot judge these changes: the file of ident_file, the setting krb_server_keyfile".

**Cause.** Reprise compared whole files and all `ssl` and `krb_` settings with those at the restore. Two versions differ in their stock comments and their built-in defaults.

**Fix.** Comment lines and blank lines do not count. A setting at its built-in default counts only for TLS, and only while TLS is on.

**Test.** `judging/pg-upgrade-by-the-guide-is-inconclusive`.
