# A gateway joins a capture, serves, is killed and loses its disk. Its next life joins too. Right: `status` and the stop show the gap. Promises B1, B5.
# Each life must learn of a trigger that drops the probes' statements, which was made while it was away.
. "$CASES_LIB"
GATEWAYS=2
servers
setup -c 'CREATE TABLE t (id int)'
cluster
second=$(node production-gateway-2 url) folder=$(node production-gateway-2 dir)
serve() { { r up && q "$second" -c 'INSERT INTO t VALUES (1)'; } >"$W/serve.log" 2>&1 || fail "it does not serve: $(tail -1 "$W/serve.log")"; }
stopped() { [ "$(node production-gateway-2 state)" = stopped ]; }
shows_a_gap() { r status --json | jq -e '.recording.gaps | length > 0' >/dev/null; }
start
r drain production-gateway-2 >/dev/null 2>&1 || fail "set-up: drain"
q "$GW" -c "CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DEALLOCATE ALL; RETURN NULL; END'" \
  -c 'CREATE TRIGGER tidy AFTER INSERT ON t EXECUTE FUNCTION tidy()' || fail "set-up: no trigger"
serve
kill -9 "$(node production-gateway-2 pid)"
await stopped
rm -r "${folder:?}/data/life"
serve
eventually shows_a_gap || fail "status shows no gap"
r capture stop c >"$W/stop.log" 2>&1
[ $? = 3 ] && grep -q 'production-gateway-2 never sealed' "$W/stop.log" || fail "capture stop: $(tail -1 "$W/stop.log")"
