# A replay needed set_config, which production had revoked

Found by an independent model-run test of clients and connectors on PostgreSQL.

**How it showed.** With `set_config` revoked from `PUBLIC`, the replay of a plain user's session ended at its login, as `inconclusive`.

**Cause.** A restore copies that revocation. The replay called `set_config` as the session's user, for its settings and role, for the clock and for generated values.

**Fix.** In such a database it calls `reprise.assign`, which runs `SET` with the caller's rights. `SET` cuts long names short, so the setting for a column's generated values is now named by a hash.
Granting `set_config` back, or an alias of it, would have given users a right that production denies.

**A bug that it brought.** `SET` spells a list in its own way, so a pooled session's `shop,public` became `shop, public`, and a read of it was a false regression (`replay/search-path-keeps-its-spelling`).
No `SET` gives that spelling, and a start-up option would also change what `RESET` gives. So the search path and `temp_tablespaces` go through a function with its owner's rights that can set only those two. Every user may set them anyway.

**Not covered.** The stand-in for a routine's own `SET SESSION AUTHORIZATION` still calls `set_config`.

**Test.** `replay/plain-user-without-set-config`.
