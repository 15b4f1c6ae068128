# A cluster was started with two --test URLs and REPRISE_TEST_PASSWORD. An agent dies during a replay, and the operator repeats the same `up`.
# It exits 3, tells them to cancel the run, and starts nothing. Right: it starts the agent, as it does with one --test. Promise: O4.
# Cause: UpCommand.newOtherTests sets the URL with its password against cluster.toml's, which has none, so it always counts as changed.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
export REPRISE_TEST_PASSWORD=secret
up() { r up --base-port "$PORT" --gateways 1 --agents 2 --planners 1 --production "$DIRECT" --test "$SERVER" $(trigger echo --test "$SERVER") >"$W/up.log" 2>&1; }
up || fail "set-up: $(tail -1 "$W/up.log")"
GW=$(r status --json | jq -r .production)
capture -c 'INSERT INTO t VALUES (1)' -c '\! sleep 2' -c 'INSERT INTO t VALUES (2)'
"$REPRISE" replay c --speed 0.005 >"$W/run.log" 2>&1 &
replay=$!
before_finish() { r cancel >/dev/null; kill "$replay"; }
await replay_has .run
crash "$(node agent-2 pid)"
up || fail "up exited $?: $(tail -1 "$W/up.log")"
all_running
