# A captured value with U+202E, or the terminal's control U+009B.
# Right: every output spells control and bidirectional characters as \uXXXX, and report.json is what `report --json` prints.
. "$CASES_LIB"
servers
text='chr(8238) || chr(155)'; [ -z "${CONTROL:-}" ] || text='chr(27)'
PGCLIENTENCODING=UTF8 capture -c "SELECT pg_backend_pid(), $text || '2J'"
expect inconclusive
leaks=$(LC_ALL=C grep -lP '\x1b|\xe2\x80\xae|\xc2\x9b' "$W/cluster/reports/$(jq -r .run "$W/run.json")"/* | sed 's#.*/##' | xargs)
[ -z "$leaks" ] || fail "raw control characters are in $leaks"
