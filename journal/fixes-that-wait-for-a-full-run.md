# Fixes that wait for a full run

These were written while the only full run was under way. Each changes code that nearly every test passes through, and that run had just shown six failures which the nearest tests had missed.
So they are in the history and not in the tree. Each commit has its own tests, docs and journal entry.

| Commit | Fixes | State |
|---|---|---|
| 25ab2424, 22e8c844 | A time word that is put together from parts | Landed and reverted. Its test failed before and passes after. |
| d10915be | An old statement's types, on a table that the test database changes | The same |
| 84a5e678 | A direct `setval` beside two loads, with no rows to show their keys. It also adds expected failures for what is left. | The same |
| 42cfc471 | A statement that is parsed in the capture and never described | Its case passes. It costs production one more message for a named Parse with an open type. |
| e8f14c56 | A user's code that is made between a start's check of the catalog and its query. Queries are planned as the table's owner. | It touches about 45 cases that use roles. |
| 1869bb0e | The catalog lock that a slow Bind's check keeps | |
| a3cb56cb | Passwords that clients set during a capture | |
