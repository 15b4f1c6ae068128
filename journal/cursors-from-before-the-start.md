# Cursors from before the start

## Problem

A trial with Django had a `QuerySet.iterator()` open as the capture started, which is a cursor `WITH HOLD`. The session closed it at its 18th request.
All 235 of its requests stayed in doubt, and their writes tainted 11,664 of the capture's 13,977. A planted trigger that altered 449 rows gave `inconclusive`, with no mismatch.
One flag stood for a temporary table, an advisory lock and a held cursor alike, and nothing ever cleared it.

## Options

| Option | Outcome |
|---|---|
| Clear the flag at the `CLOSE` | Not built. An iterator's loop usually writes while the cursor is open, so its taints would stay. |
| Declare an empty cursor of that name in the replay | Not built. `CLOSE` would match, but a `FETCH` would have other columns, and still need a doubt. |
| Copy the cursor's rows | Not built. It moves the client's cursor, and `NO SCROLL` cannot move back. |
| **Record the names, and doubt only what can use one** | The cursor's rows were fixed at its commit, so only a command that names it, or code, can see it. |

A name that is long or not ASCII keeps the old flag, since the server may have cut or converted it. Any code counts while a cursor is open, since a `refcursor` can be computed.
So a write with a trigger is still in doubt until the `CLOSE`. Temporary tables and advisory locks still put their whole session in doubt.

The test is `judging/cursor-from-before-the-start`.
