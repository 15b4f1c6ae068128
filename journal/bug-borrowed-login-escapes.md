# A session with the test URL's login escaped in three more ways

**Found by** an independent model-run test of rights and secrets.

**How it showed.** A plain user became the test server's superuser by `\'` under `standard_conforming_strings = off`, or by a `%L` within quotes. With no superuser, she took another user's role in a `DO` block.

**Cause.** The checks took text that they had misread for safe, and did not apply without a superuser.

**Fix.** Text that a server may read otherwise counts as unchecked code, and keeps its literals (`EscapedQuotes`). A format is spelled out only if each `%L` is a token of its own.
Dynamic SQL is searched for the words that any change of user needs, with no regard to quotes. The rule now holds for every test URL.
Without a superuser, each change of role in code, dynamic SQL or `set_config` is first checked against the captured user's memberships.

A first try counted every `SET ROLE` as unchecked code. That took the verdict from plain use on a managed service, as `ManagedServiceIT` showed.

**Left.** These are still checks of text, and the verdict says so. Refusing every such session would be complete, but would stop plain SQL under a login trigger, a connection limit or a role's default.

**Cost.** More runs with such a session end as `inconclusive`, until their users can log in or `--trust logins` is given.

**Tests.** `security/backslash-quote-becomes-the-admin`, `literal-within-quotes-becomes-the-admin`, `borrowed-login-takes-another-users-role`, `borrowed-login-takes-only-its-users-roles`, `UnfencedCodeTest`.
