# Extensions that blocked a capture

| How it showed | Fix | What lost |
|---|---|---|
| pg_cron installs only in the database that `cron.database_name` names, so no restore could make it. | Plain tables and sequences take its rows. Grants on its functions are passed over. | Naming the restore after that setting would run production's jobs in it. Leaving its tables out would break views on them, and the log of runs that its worker writes. |
| The test URL's user may not make an extension, and the dump's comment on it then failed the restore. | Once an extension is missing, so may be the objects of comments and grants. | |
| A grant on a built-in function failed the restore. | It is left out, like all else that the user may not restore. | |
| `ST_Collect` has volatile support functions, so a read tainted every table. | Known compiled code whose transaction got no ID has written nothing. | The same for all unreadable code, which may change its session. `set_limit` and `isn_weak` do, and are excepted. |
| With postgis_topology, each geometry seemed to run the cast from a topology, which has dynamic SQL. | An extension's cast from one of its own types goes with that type alone. | The same for users' casts. A variable or a whole row can have the source type with no word of it in a statement. |
| `SELECT lo_creat(-1)` gave another OID, so the next call named a missing object. | The result has the OID, and a stand-in makes the object under it. | Translating OIDs in later arguments, where any number may be one. |
| A pooler before the test server dropped the settings that sessions log in with. | `up` refuses it. | Setting them after the login, where a client's `RESET ALL` would undo them. |

**Not done.** A function that adds a partition by dynamic SQL still taints every table. Its row changes show that it wrote no row, but not that a replay makes the same partition.
