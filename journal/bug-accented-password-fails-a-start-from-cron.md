# An accented password failed a start from cron

**Found by** an independent model-run test of capturing. `pg_dump` could not log in.

**Cause.** Java encodes a child's environment by the locale, and under C each such letter became `?`.

**Fix.** Such values go as octal escapes, which `/bin/sh` decodes before it runs the program. They stay out of every command line.

**Cost.** None.

**Tests.** `capture/accented-password-fails-a-start-from-cron`.
