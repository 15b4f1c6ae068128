# Release b4a0cc3 captures the largest of equal intervals, in a domain that it did not doubt. A run is clean, and then the rows are laid out in another order.
# Right: no regression. CONTROL=1 captures with today's release.
# Cause: a capture keeps its release's doubts, and a clean run settles only what could show in it.
. "$CASES_LIB"
old=$(old_release b4a0cc3) new=$REPRISE
[ -n "${CONTROL:-}" ] || REPRISE=$old/reprise
servers
setup -c "CREATE DOMAIN span AS interval; CREATE TABLE stop (id int PRIMARY KEY, wait span); INSERT INTO stop VALUES (1, '1 day'), (2, '24 hours')"
capture -c 'SELECT max(wait) FROM stop'
r down >/dev/null 2>&1
REPRISE=$new
r up >"$W/up.log" 2>&1 || fail "up: $(tail -1 "$W/up.log")"
no_false_alarm 1
change -c 'CREATE INDEX back ON stop (id DESC); CLUSTER stop USING back'; expect 'consistent|inconclusive'
