# The launcher ran the last release's classes, and passed on Java's exit code

Both found by an independent model-run test of the operator's tools.

| It showed as | Cause | Fix |
|---|---|---|
| A release that was unpacked over the last one ran the old code | The class cache was judged by file times, and Java does not check it against the jar | The cache is named for the jar's checksum. |
| A JVM that could not start exited 1, which means regressions | It was tried first only with `REPRISE_JAVA_OPTIONS` | Every command tries it first with `--dry-run`, which also loads the main class. |

Staying as the JVM's parent to translate its code lost: signals and process IDs must be the command's own.

**Cost.** One more JVM start and a checksum of the jar for each command.

**Tests.** `operations/archive-over-archive-runs-old-classes` and `operations/java-that-cannot-start-means-regressions`.
