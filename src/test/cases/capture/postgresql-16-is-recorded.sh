# Both servers are PostgreSQL 16. Right: an ordinary application is recorded and judged as on any other version.
. "$CASES_LIB"
. "$(dirname "$0")/_major-version.sh"
works_on 16
