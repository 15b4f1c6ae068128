# A replayed schema change met Reprise's own edits

Found by independent model-run tests of clients' SQL. Each gave `regressions` on an unchanged server.

| How it showed | Cause | Fix |
|---|---|---|
| After `CREATE TABLE … (LIKE t INCLUDING ALL)`, `DROP TABLE t` failed with 2BP01. | The copied default named `t` as a `regclass`, which is a dependency. | A stand-in holds a plain OID. A copy gets its own. |
| The copy of a table with an identity lacked its sequence. | The identity had become a default. | After the command, `reprise.fit_new_table` gives the copy an identity, and takes the stand-in from copies and heirs that production gave none. |
| `ALTER … TYPE uuid` on a text column with a UUID default failed with 42804. | The stand-in was cast to the column's type. The server casts a default from its own. | A stand-in keeps the expression's type, where the column's values can be read as that. |
| A change to an identity failed or did something else, and put all that followed in doubt. | The same conversion. | The column is an identity again while `ALTER TABLE` runs. |

`AmendedCommands` puts those calls around a client's command, and around one in a routine or block. `reprise.amended` does so for dynamic SQL, by the same patterns.
`UnspelledFills` tells the analysis which defaults and checks a table has copied, so `INCLUDING` no longer taints it.

**Not chosen.** Undoing the edits around every schema change needs an exclusive lock on the source of a `LIKE`. Production took only a shared one, so a replay could wait for a
transaction that ends later. An event trigger needs a superuser, and is not told a command's options. A trigger in place of the conversion cannot tell a drawn value from a given one.

**Cost.** One or two more statements with such a command, and two regular expressions for each command of dynamic SQL. The identity's sequence is made anew, so a session's `currval` does not outlast an `ALTER` of that column.

**Tests.** `replay/like-loses-an-identity`, and the scripts `stand-ins-copied`, `stand-ins-copied-by-code`, `stand-ins-altered`, `stand-ins-keep-their-types` and `identity-altered`.
