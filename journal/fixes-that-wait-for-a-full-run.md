# Fixes that wait for a full run

These were written while the only full run was under way. Each changes code that nearly every test passes through, and that run had just shown six failures which the nearest tests had missed.
So at first they were kept in the history and not in the tree. Each commit has its own tests, docs and journal entry.

| Commit | Fixes | State |
|---|---|---|
| 25ab2424, 22e8c844 | A time word that is put together from parts | Landed and reverted. Its test failed before and passes after. |
| d10915be | An old statement's types, on a table that the test database changes | The same |
| 84a5e678 | A direct `setval` beside two loads, with no rows to show their keys. It also adds expected failures for what is left. | The same |
| 42cfc471 | A statement that is parsed in the capture and never described | Its case passes. It costs production one more message for a named Parse with an open type. |
| 0b8e73af | A user's code that is made between a start's check of the catalog and its query. Queries are planned as the table's owner. | Its staged race passes, but 40 cases that use roles have not run, and its last edit is not compiled. Copying takes about twice as long, and each query writes 7 to 44 kB of production's WAL. |
| 35d3243f | The catalog lock that a slow Bind's check keeps | Its test failed before and passes after, beside the previous commit. |
| 625e6880 | Passwords that clients set during a capture | The same |

## What became of them

All are now in the tree, ahead of the speed work. 0b8e73af was the one real trade: a copy takes the server twice as long, against a way for a table's owner to gain the rights of production's URL.
We took it, since a large base now needs no copy (`--no-copy`), and a start rests while clients queue up. The 88 cases that make roles passed with it.
