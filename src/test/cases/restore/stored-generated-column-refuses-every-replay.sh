# Right: a capture that starts can be replayed after a restore. What a restore cannot copy is named, and gives inconclusive at worst.
# Takes: plain use: an upgrade from 15 to 18 with a stored tsvector. So does an unchanged server, if a generated column's function was ever replaced.
. "$CASES_LIB"
NEW=$P18
servers
setup -c "CREATE TABLE note (id int PRIMARY KEY, body text, words tsvector GENERATED ALWAYS AS (to_tsvector('english', body)) STORED)" \
  -c "INSERT INTO note VALUES (1, 'a parcel'); CREATE TABLE other (id int PRIMARY KEY)"
trigger setup -c "INSERT INTO note VALUES (2, 'a parcel was added')"
cluster
r capture start c >"$W/start.log" 2>&1
case $? in 0) ;; 3) exit 0 ;; *) fail "set-up: $(tail -1 "$W/start.log")" ;; esac
q "$GW" -c 'INSERT INTO other VALUES (1)' -c 'TABLE other' >/dev/null
stop
r replay c --speed max --json >"$W/run.json" 2>"$W/run.log"
jq -e '.verdict | values | . != "refused"' "$W/run.json" >/dev/null || fail "no replay after its own restore: $(jq -r '.reason // .error' "$W/run.json" | cut -c1-170)"
