# A view within CREATE SCHEMA gives passwords away

**Found by** an independent model-run test of passwords in captures.

**How it shows.** A client makes a view over user mappings with `CREATE SCHEMA … CREATE VIEW` or `CREATE LOCAL TEMPORARY VIEW`, and reads it. `explain` shows the password.

**Cause.** `NewCode.addCommand` looks for `VIEW` only at the head of a command, and `BEFORE_KIND` lacks `LOCAL` and `GLOBAL`.

**Test.** `rights/view-within-a-schema-gives-passwords-away`.
