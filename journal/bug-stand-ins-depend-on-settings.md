# Stand-ins depended on a client's settings and rights

Found by independent model-run tests of clients' SQL. Each gave `regressions` on an unchanged server.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After `RESET ALL` in a routine, `now()` was the real time. | A step's clock and values are in custom settings. | Code's `RESET ALL` becomes a call that puts them back. A client's own is followed by the clock again, and its transaction gets no values in advance. | `replay/reset-all-in-a-routine-loses-the-clock`, `stand-ins-outlast-a-reset` |
| With `array_nulls` off, a given array's NULL was a string. So with `xmloption`. | Values were read under the session's settings. | `reprise.instead` fixes those two. The others must stay, since a result is printed under them. | `stand-ins-keep-their-types` |
| `RESET SESSION AUTHORIZATION` in a routine failed with 42501. | Its stand-in called `set_config`, which was revoked. | It runs `SET`. | `security/change-of-user-without-set-config-is-a-regression` |

**Not chosen.** A temporary table in place of settings: read-only transactions cannot write one, and not every user may make one.

**Cost.** A `RESET ALL` in code reads the list of defaults and sequences. Each handed-out default sets two settings.
