# A session whose first schema is its temporary one hashes that schema's name. Right: no mismatch. CONTROL=1 leaves the path alone.
# Cause: pg_temp_N is excused only where a result shows it.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers; cluster; start
sessions "$GW" <<P || fail "set-up: the client failed"
others = [psycopg.connect('$DIRECT') for _ in range(40)]
c = psycopg.connect(sys.argv[1], autocommit=True)
c.execute('CREATE TEMP TABLE cart (n int)'); c.execute('SET search_path = $(when pg_temp public)'); c.execute('SELECT md5(current_schema)')
P
stop
unchanged
