# cluster.toml was saved with a byte order mark, which Reprise reads. `up --control` then rewrites it so that no command or node can read it,
# with the fault invisible in an editor. Right: the control is added. Promises: O8 and O9.
# Cause: ClusterFolder.setServer puts a new key before the mark, which TomlTable.read strips only at the start of the file.
. "$CASES_LIB"
CP=$((PORT + 92))
before_start() { pg "$OLD/initdb" -A trust -N -E UTF8 --locale=C -D "$W/spare" >/dev/null; }
before_finish() { sed -i 's/\xEF\xBB\xBF//' "$W/cluster/cluster.toml"; }
after_finish() { pg "$OLD/pg_ctl" -s -D "$W/spare" -m immediate stop; }
servers; start_server "$OLD" spare "$CP"
cluster
trigger sed -i '1s/^/\xEF\xBB\xBF/' "$W/cluster/cluster.toml"
r up >"$W/up.log" 2>&1 || fail "set-up: $(tail -1 "$W/up.log")"
r up --control "postgresql://postgres@127.0.0.1:$CP/postgres" >"$W/up.log" 2>&1; code=$?
r status >"$W/status.log" 2>&1 || fail "up --control exited $code, and status now says: $(tail -1 "$W/status.log")"
