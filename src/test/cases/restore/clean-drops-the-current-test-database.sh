# The operator points `up --test` at the spare server that is the cluster's control, restores there and changes the database by hand.
# `reprise clean` then drops that database, the current one, and exits 0.
# Right: `up` refuses a test server that is the control (exit 3), or `clean` keeps the current test database.
# Promises: postgres-restore.md, "The current test database: dropped by nothing"; postgres-control.md, "`up` refuses it too".
# Cause: UpCommand.newControl checks the control only when --control changes it, and OldRestores.clean drops `restored::all` on the
# control's URL, where the test database has the same mark.
. "$CASES_LIB"
CP=$((PORT + 92)) SPARE=postgresql://postgres@127.0.0.1:$((PORT + 92))/postgres
before_start() { pg "$OLD/initdb" -A trust -N -E UTF8 --locale=C -D "$W/spare" >/dev/null; }
after_finish() { pg "$OLD/pg_ctl" -s -D "$W/spare" -m immediate stop; }
servers; start_server "$OLD" spare "$CP"
setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
cluster
trigger r up --control "$SPARE" >"$W/up.log" 2>&1 || fail "set-up: $(tail -1 "$W/up.log")"
capture -c 'INSERT INTO t VALUES (1)'
r up --test "$SPARE" >"$W/up.log" 2>&1
case $? in 0) ;; 3) exit 0 ;; *) fail "set-up: $(tail -1 "$W/up.log")" ;; esac
change -c 'CREATE INDEX built_by_hand ON t (id)'
r clean; code=$?
[ -n "$(q "$SPARE" -c "SELECT 1 FROM pg_database WHERE datname LIKE 'reprise\_c\_%'")" ] || fail "clean exited $code, and dropped the current test database"
expect consistent
