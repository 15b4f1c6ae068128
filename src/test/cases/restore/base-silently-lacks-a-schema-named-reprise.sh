# Right: the start or `check` refuses a database whose own schema is named reprise, or the capture has it. An unchanged server gives no regression.
# Takes: something rare: production has a schema of that name.
. "$CASES_LIB"
servers
schema=$(trigger echo reprise)
setup -c "CREATE SCHEMA ${schema:=repeats}; CREATE TABLE $schema.parcel (id int PRIMARY KEY); INSERT INTO $schema.parcel VALUES (1)"
cluster
r capture start c >"$W/start.log" 2>&1
case $? in 0) ;; 2 | 3) exit 0 ;; *) fail "set-up: $(tail -1 "$W/start.log")" ;; esac
q "$GW" -c "TABLE $schema.parcel" >/dev/null
stop
expect 'consistent|inconclusive|refused'
