# For a slower statement, `compare` gives a request, both plans and the server's own figures, even once the server is gone. The plans are those of the
# session's role, search path and settings. Values stay text, also in a browser, and --no-values leaves them out. What a driver asks is accepted.
. "$CASES_LIB"
NEW=$P18
before_start() { echo "shared_preload_libraries = pg_stat_statements" >>"$W/test/postgresql.conf"; }
servers
q "$SERVER" -c 'CREATE EXTENSION pg_stat_statements' -c 'CREATE ROLE clerk'
setup -c 'CREATE ROLE clerk; CREATE SCHEMA north; CREATE TABLE north.parcel (id int PRIMARY KEY, tag text, depot int) WITH (parallel_workers = 0)' \
  -c "INSERT INTO north.parcel SELECT g, 'tag ' || g, g FROM generate_series(1, 400000) g" \
  -c 'CREATE INDEX by_tag ON north.parcel (tag); CREATE INDEX by_depot ON north.parcel (depot)' \
  -c 'GRANT USAGE ON SCHEMA north TO clerk; GRANT ALL ON north.parcel TO clerk' \
  -c 'ALTER TABLE north.parcel ENABLE ROW LEVEL SECURITY; CREATE POLICY known ON north.parcel USING (id <> depot + 1)' -c 'VACUUM ANALYZE'
cluster; start
sessions "$GW" <<'P' || fail "set-up: the client failed"
a.execute('SELECT version()')
a.execute('SET search_path = north'); a.execute('SET ROLE clerk')
a.execute('BEGIN'); a.execute('SET search_path = public'); a.execute('ROLLBACK')
a.execute('BEGIN'); a.execute('SET LOCAL search_path = public'); a.execute('COMMIT')
b = psycopg.connect(sys.argv[1], autocommit=True, options='-c search_path=north')
for i in range(60):
    for shown in 'id', 'tag', 'depot', 'id + 1', 'id - 1': a.execute(f'SELECT {shown} FROM parcel WHERE id = %s', [i])
    a.execute('BEGIN'); a.execute("SELECT set_config('enable_indexscan', 'off', true)")
    a.execute('SELECT id FROM parcel WHERE tag = %s', [f"<img src=sesame onerror=\"document.title='taken'\">\x1b[2J\n{i}"]); a.execute('COMMIT')
    b.execute('UPDATE parcel SET id = id WHERE depot = %b', [i], prepare=True)
P
stop
expect consistent --label before
jq -e '.undecidable == 1' "$W/run.json" >/dev/null && r report before | grep -q 'stmt-9a321eb948ec, accepted' || fail "version() is not shown as accepted"
change -c 'DROP INDEX north.by_tag, north.by_depot'; expect consistent --label after
pg "$NEW/pg_ctl" -s -D "$W/test" -m fast stop; rm -r "$W/test"

has() { jq -e "$1" "$W/compare.json" >/dev/null || fail "it lacks $1 in: $(jq -c .slower "$W/compare.json")"; }
r compare before after --json >"$W/printed.json"
page=$(jq -r .report "$W/printed.json"); cp "${page%.html}.json" "$W/compare.json"
jq -e '.slower | any(.plan_changed)' "$W/printed.json" >/dev/null && ! grep -q sesame "$W/printed.json" || fail "the printed JSON has a value, or no changed plan"
read='.slower[] | select(.statement | test("tag ="))' write='.slower[] | select(.statement | test("UPDATE"))'
has "$read"' | .request > 0 and (.parameters[0] | test("sesame")) and .plan_changed'
has "$read"' | (.plan_a | test("Bitmap Index Scan using by_tag")) and (.plan_b | test("Seq Scan") and test("sesame") and test("id <> "))'
has "$read"' | .server.b.counters.buffers > 10 * .server.a.counters.buffers and .server.a.counters.server_micros > 0'
has "$write"' | .plan_changed and (.plan_a | test("by_depot") and test("generic")) and .server.b.counters.wal_bytes > 0'

r compare before after | tee "$W/compare.txt"
! grep -q sesame "$W/compare.txt" || fail "a pipe gets a value"
grep -qE '^  \* .*Bitmap.*\| Seq Scan' "$W/compare.txt" && ! grep -q $'\e' "$W/compare.txt" || fail "the text does not have the plans side by side"
browse() { HOME=$W chromium --headless --no-sandbox --disable-gpu --disable-background-networking --host-resolver-rules='MAP * ~NOTFOUND' --dump-dom "file://$1" >"$W/dom" 2>"$W/browser.log"; }
browse "$page"
[ "$(grep -o '<canvas' "$W/dom" | wc -l)" = 2 ] && grep -q '<tr class="differs"' "$W/dom" && grep -q '&lt;img src=sesame' "$W/dom" && ! grep -qE '<img|<title>taken' "$W/dom" ||
  fail "the browser does not show the charts and the plans as text: $(tail -1 "$W/browser.log")"
browse "${page%/*}/report.html"
grep -q '>production p99<' "$W/dom" || fail "the report's chart lacks production's line"

r compare before after --no-values >"$W/compare.txt"
grep -q 'Seq Scan' "$W/compare.txt" && ! grep -q sesame "$W/compare.txt" "$page" "${page%.html}.json" || fail "--no-values leaves a value, or no plan"
