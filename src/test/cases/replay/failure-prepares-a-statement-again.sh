# A named statement has a date constant, its session sets DateStyle, and one of its runs fails. With CONTROL=1 none does.
# Right: `consistent`, since the replay keeps the constant as production does. Promises B2, B3.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY, day date)'
cluster
start
sessions "$GW" <<P
s = "INSERT INTO t VALUES (%s, '01/02/2020') RETURNING day::text"
a.connection.prepare_threshold = 0
a.execute(s, [1]); a.execute("SET DateStyle = 'ISO, DMY'", prepare=False); a.execute(s, [2])
if not "${CONTROL:-}":
    try: a.execute(s, [2])
    except psycopg.errors.UniqueViolation: pass
assert a.execute(s, [3]).fetchone()[0] == '2020-01-02'
P
stop
expect consistent
