# Behind PgBouncer, production's database is in LATIN1 and writes dates in the German style. Right: it is captured and replays, as without the pooler.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_pooler.sh"
servers
q "${DIRECT%/*}/postgres" -c 'DROP DATABASE app' -c 'CREATE DATABASE app ENCODING LATIN1 TEMPLATE template0' -c "ALTER DATABASE app SET DateStyle = 'German'"
setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
pooler
url=$DIRECT; trigger eval 'url=$POOLER'
cluster "$url"
capture -c 'TABLE t' -c "SELECT date '2020-03-04', chr(233)"
expect consistent
