# Passwords reached captures, and rows reached build logs

Found by independent model-run tests of rights, of the guards and of the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `explain` printed a password's hash. | A pooler's look-up is a read like any other. | Samples mask the server's two forms of hash. That goes by the value, since poolers mostly ask through a function. | `security/pooler-logins-are-captured` |
| A foreign option that was set in the window was kept. | The gateway knew fewer spellings than the base. | Both use one rule. | `security/foreign-options-set-in-a-capture-keep-passwords` |
| A password with a quote or a bar was masked in part, and `Pwd=` not at all. | A pattern guessed where the string ends. | The lexer says so, at each depth of quoting. | `security/password-in-a-routine-is-masked-in-part`, `PasswordsTest` |
| Rows, errors and literals were in `junit.xml` and in piped output. | A verdict's reason is one string, which every output showed whole. | Values within it are marked, and each output shows or hides them. | `security/rows-in-junit`, `unrun-statement-puts-values-in-junit` |
| A client's escape character was printed. | Only reports escaped text. | A command's two output streams do. | `security/escapes-reach-the-terminal` |

The marks are U+FFF9 and U+FFFB in the stored reason. A reason in a run of format 1 or 2 has none, and its values showed in `junit.xml`.
Now all of it is marked as it is read (`RunsTest`). Finding the values by their sentences would keep more of it, but depends on old wordings.

Cost: a scan of each sample, of at most 2 kB.
