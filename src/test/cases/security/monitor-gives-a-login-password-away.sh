# A monitor reads pg_stat_activity after someone has set a password that has a | or a backslash.
# Right: a capture keeps no rows of a read of queries whose result has `password '…'` in any quoting.
. "$CASES_LIB"
servers
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE clerk LOGIN'; done
cluster; start
sessions "$GW" <<'PY' || fail "set-up: the client failed"
import os
from psycopg import sql
for password in ["MadeUpPlain"] if os.environ.get("CONTROL") else ["MadeUpPipe|7", "MadeUpBackslash\\7"]:
    a.execute(sql.SQL("ALTER ROLE clerk PASSWORD {}").format(password))
    b.execute("SELECT query FROM pg_stat_activity WHERE pid = %s", [a.connection.info.backend_pid])
PY
stop
expect 'consistent|inconclusive'
seq "$(r capture show c --json | jq '.requests + 2 * .sessions')" | xargs -n1 -P4 "$REPRISE" explain --json "$(jq -r .run "$W/run.json")" >"$W/explained" 2>&1
grep -q pg_stat_activity "$W/explained" || fail "set-up: the monitor's read is not in the capture"
! grep -q MadeUp "$W/explained" || fail "the capture holds the login passwords $(grep -o 'MadeUp\w*' "$W/explained" | sort -u | xargs)"
