# By a mistake in DNS, here in cluster.toml, two voters' names lead to one process. A commit is confirmed on that one disk.
# Right: the store does not serve, or the commit survives the loss of that disk. Promise S1.
# Cause: a voter counted whoever answered at an address, itself included.
. "$CASES_LIB"
store
nodes=$(dirname "$(node production-store-1 dir)") first=$(node production-store-1 port)
q "$GW" -c 'CREATE TABLE t (id int PRIMARY KEY)'
cp "$W/cluster/cluster.toml" "$W/right.toml"
before_finish() { cp "$W/right.toml" "$W/cluster/cluster.toml"; }
r down >/dev/null 2>&1
alias_of_first() { sed -i -E "/^name = \"$1\"/,/^port/ { s/^host = .*/host = \"localhost\"/; s/^port = .*/port = $first/ }" "$W/cluster/cluster.toml"; }
trigger alias_of_first production-store-2
r up >"$W/up.log" 2>&1
for _ in $(seq 30); do [ "$(r status --json | jq '[.nodes[] | select(.name | test("^production-(store-[13]|gateway)")) | select(.state == "running")] | length')" != 3 ] || break; sleep 1; done
serving=$(timeout 15 psql -XAtq "$GW" -c 'INSERT INTO t VALUES (1)' -c 'SELECT 1' 2>/dev/null)
[ -z "${CONTROL:-}" ] || exit 0
[ -z "$serving" ] || fail "the store serves with $(ls -d "$nodes"/production-store-? | wc -l) voters' names on two processes"
