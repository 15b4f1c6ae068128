# An old application: standard_conforming_strings = off, and a name with an apostrophe.
# Right: junit.xml, undecidable.txt and `replay` off a terminal hold no captured value.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE visit (holder text, pin text)' -c 'ALTER DATABASE app SET standard_conforming_strings = off' -c 'ALTER DATABASE app SET escape_string_warning = off'
quote="\\'"; [ -z "${CONTROL:-}" ] || quote="''"
capture -c "SELECT pg_backend_pid(), count(*) FROM visit WHERE holder = 'O${quote}MadeUpHolder' AND pin = 'MadeUpPin'"
r replay c --speed max >"$W/replay-to-a-pipe" 2>&1
junit=$(find "$W/cluster/" -name junit.xml); [ -f "$junit" ] || fail "set-up: no junit.xml: $(tail -1 "$W/replay-to-a-pipe")"
leaks=$(grep -lsi MadeUp "$W/replay-to-a-pipe" "$junit" "${junit%/*}/undecidable.txt" | sed 's#.*/##' | xargs)
[ -z "$leaks" ] || fail "values are in $leaks: $(grep -ho -m1 'WHERE.*MadeUpPin' "$W/replay-to-a-pipe")"
