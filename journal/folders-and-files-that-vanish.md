# Folders that move, and files that vanish

**Found by** independent model-run tests of the store, of captures and of operations, and by reading the code.

| How it showed | Cause | Fix |
|---|---|---|
| The cluster's folder was renamed, and a capture that was confirmed afterwards was gone at the next start. | `FolderDisk` made each new file by its path, parents included. | Each use of a name, and each sync, checks that the path still leads to the folder that the node started on. If not, that is a disk error. |
| `capture verify` counted copies whose files had been deleted. | The recorder read through files that it held open, and never read an index again. | A check, and the daily pass, open the files by name and compare the index record too. A segment that has lost a copy takes no more, and a write is confirmed only if its files still have their names. |
| `capture verify` passed a PostgreSQL capture whose large `COPY` was gone from all three recorders. | It checked the parts that the recorders listed, and no seal names these. | The stop saves their keys (`Inventory`), at the cost of one listing and one blob. |
| A node did not start on a new file system. | It walked into `lost+found` to sync it. | It syncs its own tree, and leaves folders that it may not read. |
| With `secrets.toml` missing, `up` made a new cluster ID, and nodes refused their folders. | It took the folder for a new cluster's. | `up` refuses once a node has run, and `certs` makes new secrets under the ID on the nodes' folders. |
| Flipped bytes in the voters' logs added up until no log was whole. It showed in the simulator. | A log was read only at a start. | Each voter reads its log from the disk about once an hour. |

**Cost.** Two `stat` calls for each sync and each use of a name. A recorder lists a folder for each group of writes, and opens two files for each blob that it
checks. A voter reads 8 MB a second during its pass.

**Tests.** `store/renamed-folder-loses-confirmed-data`, `operations/verify-misses-lost-files`, `operations/node-refuses-a-fresh-file-system`,
`missing-secrets-strand-the-nodes`, `operations/verify-misses-a-part-that-all-have-lost`, `HostTest`, `VaultTest` and `StoreScenariosTest`.
