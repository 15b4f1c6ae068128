# `compare --threshold` gives one verdict, and the page that the same command writes has another verdict.
# On TPC-C and Redmine this happened with --threshold 10. A dropped index and a huge threshold make it certain.
. "$CASES_LIB"
servers
setup -c "CREATE TABLE parcel AS SELECT i AS id FROM generate_series(1, 50000) i" -c 'CREATE INDEX by_id ON parcel (id)' -c ANALYZE
{ repeat 100 'SELECT id FROM parcel WHERE id = @'; repeat 300 'SELECT @'; } >"$W/load.sql"
capture -f "$W/load.sql"
expect consistent --label a
change -c 'DROP INDEX by_id'
expect consistent --label b
r compare a b --threshold 100000 --json >"$W/compare.json"; code=$?
headline=$(grep -oE '<h1[^>]*>[^<]*' "$(jq -r .report "$W/compare.json")" | sed 's/.*>//')
[[ $code:$headline =~ ^(0:no\ slower|1:slower|4:inconclusive)$ ]] || fail "the gate exits $code, and its page is headed: $headline"
