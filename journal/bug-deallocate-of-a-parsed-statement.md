# Deallocating a parsed statement failed in a replay

**Found by** an independent model-run test of clients. A replay has its own names for the statements of Parse messages, so it leaves their `DEALLOCATE` out. In three forms it did not, and got 26000.

| Form | Cause | Fix |
|---|---|---|
| The name was a `PREPARE`'s before a `DISCARD ALL` | Only a `DEALLOCATE` by name forgot one. | Both forms of `ALL` forget them all. |
| `DEALLOCATE "all"` | It was taken for the keyword. | It is a name. |
| In a `DO` block or a routine | Code is run as it is. | It is in doubt. |

**Cost.** Code that deallocates by name is in doubt. **Test.** `ordering/parsed-statement-is-deallocated`.
