# A view within CREATE SCHEMA gives passwords away

**Found by** an independent model-run test of passwords in captures.

**How it shows.** A client makes a view over user mappings with `CREATE SCHEMA … CREATE VIEW` or `CREATE LOCAL TEMPORARY VIEW`, and reads it. `explain` shows the password.

**Cause.** `NewCode.addCommand` looks for `VIEW` only at the head of a command, and `BEFORE_KIND` lacks `LOCAL` and `GLOBAL`.

**Fix.** Each element of a `CREATE SCHEMA` is read as a command, and the list has those words.

The same code took `AS` for the name in a faulty `CREATE VIEW AS SELECT …`, and so marked that keyword as exposing. The common reserved words now count as names only if quoted or qualified.

**Tests.** `security/view-within-a-schema-gives-passwords-away` and `NewCodeTest`.
