# Defaults with a timestamptz literal in each place that one can stand, made in New York and used in Tokyo.
# Right: the same rows as on PostgreSQL. Promise: S8
. "$CASES_LIB"
servers
store
rows() {
  q "$1" -c "SET TimeZone = 'America/New_York'" -c "CREATE TABLE t (id int PRIMARY KEY, a timestamptz DEFAULT timestamptz'2020-01-01 00:00',
    b timestamptz DEFAULT coalesce(NULL, CAST('2020-06-01' AS timestamp with time zone)), c timestamp DEFAULT '2020-01-01 00:00'::timestamptz,
    d timestamptz DEFAULT '2020-01-01 00:00'::timestamp, e text DEFAULT '2020-01-01', f boolean DEFAULT ('2020-01-01 03:00' > '2020-01-01 00:00+00'::timestamptz))" \
    -c "SET TimeZone = 'Asia/Tokyo'" -c 'INSERT INTO t (id) VALUES (1)' -c 'SELECT * FROM t' 2>&1
}
right=$(rows "$DIRECT") got=$(rows "$GW")
[[ $right == 1\|* ]] || fail "set-up: $right"
[ "$got" = "$right" ] || fail "stored $got, and PostgreSQL stores $right"
