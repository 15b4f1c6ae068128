# Right: `compare` shows a slower statement's plans, and `plan_changed` says whether their operations differ (guides/reports.md, "Why a statement is slower").
# Takes: plain use: a prepared statement with a parameter on the partition key, for which the server takes a generic plan.
# Cores: 4, exclusive
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE parcel (day int, id int, tag text) PARTITION BY RANGE (day)' \
  -c 'CREATE TABLE p1 PARTITION OF parcel FOR VALUES FROM (0) TO (10); CREATE TABLE p2 PARTITION OF parcel FOR VALUES FROM (10) TO (20)' \
  -c "INSERT INTO parcel SELECT g % 20, g, 't' || g FROM generate_series(1, 100000) g; CREATE INDEX by_id ON parcel (id)" -c 'VACUUM ANALYZE'
cluster; start
export COLUMN=id
trigger export COLUMN=day
sessions "$GW" <<'P' || fail "set-up: the client failed"
import os
a = psycopg.connect(sys.argv[1], autocommit=True)
for i in range(100):
    for shown in '1', 'true', '1, 2', '1, 2, 3', '1, 2, 3, 4': a.execute('SELECT ' + shown)
    a.execute(f"SELECT tag FROM parcel WHERE id = %s AND {os.environ['COLUMN']} >= %s", [i + 1, 0], prepare=True)
P
stop
expect consistent --label before
change -c 'DROP INDEX by_id'; expect consistent --label after
r compare before after --json | jq '.slower[] | select(.statement | test("parcel"))' >"$W/slower.json"
[ -s "$W/slower.json" ] || fail "set-up: the statement is not slower"
jq -e '.plan_changed != false' "$W/slower.json" >/dev/null || fail "the index was dropped, and: $(jq -c '{plan_changed, plan_a, plan_b}' "$W/slower.json")"
