# Right: a complete capture can be replayed on an unchanged server, or its start or the refusal names the generated column. Every replay is told to "restore it first" just after its own restore.
# Takes: plain use: a function behind a stored generated column was replaced at some time before the capture.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c "CREATE FUNCTION tidy(t text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower(t)'" \
  -c "CREATE TABLE person (id int PRIMARY KEY, name text, lookup text GENERATED ALWAYS AS (tidy(name)) STORED); INSERT INTO person VALUES (1, ' Ann')"
trigger setup -c "CREATE OR REPLACE FUNCTION tidy(t text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower(trim(t))'"
cluster
if ! r capture start c >"$W/start.log" 2>&1; then
  grep -qE 'generated|lookup' "$W/start.log" && exit 0
  fail "set-up: $(tail -1 "$W/start.log")"
fi
q "$GW" -c 'SELECT id, name FROM person' >/dev/null; stop
expect 'consistent|inconclusive|refused'
reason=$(jq -r .reason "$W/run.json")
[[ $got != refused || $reason =~ generated|lookup ]] || fail "refused: ${reason:0:200}"
