# secrets.toml is lost. `up` wrote one with a new cluster ID, and the nodes then refused their own folders.
# Right: `up` names the file and writes none, and after `certs` the cluster starts with its data.
. "$CASES_LIB"
store
q "$GW" -c 'CREATE TABLE t (id int PRIMARY KEY)' -c 'INSERT INTO t VALUES (1)'
r down >/dev/null 2>&1
rm "$W/cluster/secrets.toml"
r up >"$W/up.log" 2>&1
[ ! -e "$W/cluster/secrets.toml" ] || fail "up wrote new secrets: $(tail -1 "$W/up.log")"
grep -q secrets.toml "$W/up.log" || fail "up said: $(tail -1 "$W/up.log")"
r certs >"$W/up.log" 2>&1 && r up >"$W/up.log" 2>&1 || fail "$(tail -1 "$W/up.log")"
[ "$(q "$GW" -c 'SELECT count(*) FROM t')" = 1 ] || fail "the row is gone"
